#pragma once

#include <memory>
#include <optional>

#include "core/base/types.h"

struct evp_cipher_ctx_st;

namespace emberline {

inline constexpr std::size_t tag_bytes = 6;
using Nonce = std::array<std::uint8_t, 13>;

// AES-128-CCM (RFC 3610).
class Cipher {
public:
    explicit Cipher(const MeshKey& key);

    // Appends the encrypted `plain` and the tag to `out`. The tag covers `context` too.
    void seal(const Nonce& nonce, ByteView context, ByteView plain, Bytes& out);
    // False if `sealed` is not what seal() gave for this key, nonce and context.
    [[nodiscard]] bool open(const Nonce& nonce, ByteView context, ByteView sealed, Bytes& plain);
    // As open(), but the tag's last two bytes may have been masked. Gives the mask, which only a caller that
    // expects it can rely on: for any other, four bytes of the tag vouch for the message.
    [[nodiscard]] std::optional<std::uint16_t> open_masked(const Nonce& nonce, ByteView context,
                                                           ByteView sealed, Bytes& plain);
    static void mask(Bytes& sealed, std::uint16_t mask);

private:
    using Context = std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)>;
    static Context make_context(const MeshKey& key, bool encrypt);

    Context sealer_;
    Context opener_;
    Bytes resealed_;
};

}  // namespace emberline
