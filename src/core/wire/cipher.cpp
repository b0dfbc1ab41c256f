#include "core/wire/cipher.h"

#include <openssl/crypto.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "core/base/require.h"

namespace emberline {

namespace {

constexpr std::size_t mask_bytes = sizeof(std::uint16_t);

int length_of(ByteView bytes) {
    return static_cast<int>(bytes.size());
}

// CCM wants the nonce, the message's length and the associated data, in that order, before the message.
bool begin(EVP_CIPHER_CTX* cipher, const Nonce& nonce, ByteView context, ByteView message) {
    int written = 0;
    return EVP_CipherInit_ex(cipher, nullptr, nullptr, nullptr, nonce.data(), -1) == 1 &&
           EVP_CipherUpdate(cipher, nullptr, &written, nullptr, length_of(message)) == 1 &&
           EVP_CipherUpdate(cipher, nullptr, &written, context.data(), length_of(context)) == 1;
}

}  // namespace

Cipher::Context Cipher::make_context(const MeshKey& key, bool encrypt) {
    Context cipher{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free};
    require(cipher &&
                EVP_CipherInit_ex(cipher.get(), EVP_aes_128_ccm(), nullptr, nullptr, nullptr,
                                  encrypt ? 1 : 0) == 1 &&
                EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_IVLEN, std::tuple_size_v<Nonce>,
                                    nullptr) == 1 &&
                EVP_CIPHER_CTX_ctrl(cipher.get(), EVP_CTRL_AEAD_SET_TAG, tag_bytes, nullptr) == 1 &&
                EVP_CipherInit_ex(cipher.get(), nullptr, nullptr, key.data(), nullptr, -1) == 1,
            "OpenSSL offers AES-128-CCM");
    return cipher;
}

Cipher::Cipher(const MeshKey& key) : sealer_(make_context(key, true)), opener_(make_context(key, false)) {}

void Cipher::seal(const Nonce& nonce, ByteView context, ByteView plain, Bytes& out) {
    require(!plain.empty() && !context.empty(), "OpenSSL reads an empty input as another step");
    const std::size_t start = out.size();
    out.resize(start + plain.size() + tag_bytes);
    std::uint8_t* const tag = &out[start + plain.size()];
    int written = 0;
    require(
        begin(sealer_.get(), nonce, context, plain) &&
            EVP_EncryptUpdate(sealer_.get(), &out[start], &written, plain.data(), length_of(plain)) == 1 &&
            EVP_EncryptFinal_ex(sealer_.get(), tag, &written) == 1 &&
            EVP_CIPHER_CTX_ctrl(sealer_.get(), EVP_CTRL_AEAD_GET_TAG, tag_bytes, tag) == 1,
        "sealing cannot fail");
}

bool Cipher::open(const Nonce& nonce, ByteView context, ByteView sealed, Bytes& plain) {
    if (sealed.size() <= tag_bytes) {
        return false;
    }
    const ByteView message = sealed.first(sealed.size() - tag_bytes);
    std::array<std::uint8_t, tag_bytes> tag{};
    std::ranges::copy(sealed.last(tag_bytes), tag.begin());
    plain.resize(message.size());
    int written = 0;
    if (EVP_CIPHER_CTX_ctrl(opener_.get(), EVP_CTRL_AEAD_SET_TAG, tag_bytes, tag.data()) == 1 &&
        begin(opener_.get(), nonce, context, message) &&
        EVP_DecryptUpdate(opener_.get(), plain.data(), &written, message.data(), length_of(message)) == 1) {
        return true;
    }
    ERR_clear_error();
    return false;
}

void Cipher::mask(Bytes& sealed, std::uint16_t mask) {
    std::uint8_t* const end = &sealed[sealed.size() - mask_bytes];
    boost::endian::store_little_u16(end, boost::endian::load_little_u16(end) ^ mask);
}

// OpenSSL withholds a message whose tag is wrong. But CCM encrypts with a keystream, so sealing decrypts too,
// and sealing the result gives the true tag.
std::optional<std::uint16_t> Cipher::open_masked(const Nonce& nonce, ByteView context, ByteView sealed,
                                                 Bytes& plain) {
    if (sealed.size() <= tag_bytes) {
        return std::nullopt;
    }
    const std::size_t tag = sealed.size() - tag_bytes;
    plain.clear();
    seal(nonce, context, sealed.first(tag), plain);
    plain.resize(tag);
    resealed_.clear();
    seal(nonce, context, plain, resealed_);
    if (CRYPTO_memcmp(&sealed[tag], &resealed_[tag], tag_bytes - mask_bytes) != 0) {
        plain.clear();
        return std::nullopt;
    }
    const std::size_t end = sealed.size() - mask_bytes;
    return boost::endian::load_little_u16(&sealed[end]) ^ boost::endian::load_little_u16(&resealed_[end]);
}

}  // namespace emberline
