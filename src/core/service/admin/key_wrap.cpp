#include "core/service/admin/key_wrap.h"

#include <openssl/err.h>
#include <openssl/evp.h>

#include <boost/endian/conversion.hpp>
#include <memory>

#include "core/base/require.h"
#include "core/port/crypto.h"

namespace emberline {

namespace {

// Empty if the input is no wrap under this key.
Bytes run_key_wrap(const NodeKey& holder, KeyNumber number, ByteView input, bool wraps) {
    std::array<std::uint8_t, sizeof number> detail{};
    boost::endian::store_little_u32(detail.data(), number);
    const auto key = derive_key<MeshKey>(holder, "wrap", detail);
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher{EVP_CIPHER_CTX_new(),
                                                                                 EVP_CIPHER_CTX_free};
    require(cipher && EVP_CipherInit_ex(cipher.get(), EVP_aes_128_wrap(), nullptr, key.data(), nullptr,
                                        wraps ? 1 : 0) == 1,
            "OpenSSL offers AES key wrap");
    Bytes output(input.size() + EVP_MAX_BLOCK_LENGTH);
    int written = 0;
    if (EVP_CipherUpdate(cipher.get(), output.data(), &written, input.data(),
                         static_cast<int>(input.size())) != 1) {
        ERR_clear_error();
        written = 0;
    }
    output.resize(static_cast<std::size_t>(std::max(written, 0)));
    return output;
}

}  // namespace

KeyName name_of_key(const MeshKey& key) {
    return derive_key<KeyName>(key, "name");
}

KeyWrap wrap_key(const NodeKey& holder, KeyNumber number, const MeshKey& key) {
    const Bytes output = run_key_wrap(holder, number, key, true);
    KeyWrap wrap{};
    require(output.size() == wrap.size(), "wrapping cannot fail");
    std::ranges::copy(output, wrap.begin());
    return wrap;
}

std::optional<MeshKey> unwrap_key(const NodeKey& holder, KeyNumber number, const KeyWrap& wrap) {
    const Bytes output = run_key_wrap(holder, number, wrap, false);
    MeshKey key{};
    if (output.size() != key.size()) {
        return std::nullopt;
    }
    std::ranges::copy(output, key.begin());
    return key;
}

std::uint32_t short_name_of_key(const MeshKey& key) {
    return boost::endian::load_little_u32(name_of_key(key).data());
}

}  // namespace emberline
