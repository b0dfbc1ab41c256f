#include "core/port/crypto.h"

#include <openssl/bn.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <memory>

#include "core/base/require.h"

namespace emberline {

namespace {

using KeyPointer = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using DigestPointer = std::unique_ptr<EVP_MD_CTX, decltype(&EVP_MD_CTX_free)>;

KeyPointer load(const SigningKey& key) {
    KeyPointer loaded{EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, key.data(), key.size()),
                      EVP_PKEY_free};
    require(loaded != nullptr, "OpenSSL offers Ed25519");
    return loaded;
}

// RFC 7748, section 4.1: u = (1 + y) / (1 - y), modulo 2^255 - 19.
std::optional<PublicKey> montgomery_form(PublicKey key) {
    using Number = std::unique_ptr<BIGNUM, decltype(&BN_free)>;
    constexpr int bytes = sizeof(PublicKey);
    key.back() &= 0x7fU;  // the sign of x
    const std::unique_ptr<BN_CTX, decltype(&BN_CTX_free)> context{BN_CTX_new(), BN_CTX_free};
    const Number y{BN_lebin2bn(key.data(), bytes, nullptr), BN_free};
    const Number prime{BN_new(), BN_free};
    const Number u{BN_new(), BN_free};
    require(context && y && prime && u && BN_set_bit(prime.get(), 255) == 1 &&
                BN_sub_word(prime.get(), 19) == 1 &&
                BN_mod_sub(u.get(), BN_value_one(), y.get(), prime.get(), context.get()) == 1,
            "OpenSSL has room for four numbers");
    const Number inverse{BN_mod_inverse(nullptr, u.get(), prime.get(), context.get()), BN_free};
    const bool exists = inverse && BN_add_word(y.get(), 1) == 1 &&
                        BN_mod_mul(u.get(), y.get(), inverse.get(), prime.get(), context.get()) == 1 &&
                        BN_bn2lebinpad(u.get(), key.data(), bytes) == bytes;
    ERR_clear_error();
    return exists ? std::optional{key} : std::nullopt;
}

}  // namespace

PublicKey public_key_of(const SigningKey& key) {
    PublicKey half{};
    std::size_t length = half.size();
    require(EVP_PKEY_get_raw_public_key(load(key).get(), half.data(), &length) == 1,
            "a signing key has a public half");
    return half;
}

Signature sign(const SigningKey& key, ByteView text) {
    const KeyPointer signer = load(key);
    const DigestPointer context{EVP_MD_CTX_new(), EVP_MD_CTX_free};
    Signature signature{};
    std::size_t length = signature.size();
    require(context && EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, signer.get()) == 1 &&
                EVP_DigestSign(context.get(), signature.data(), &length, text.data(), text.size()) == 1,
            "signing cannot fail");
    return signature;
}

bool is_signed_by(const PublicKey& key, ByteView text, ByteView signature) {
    const KeyPointer signer{EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, key.data(), key.size()),
                            EVP_PKEY_free};
    const DigestPointer context{EVP_MD_CTX_new(), EVP_MD_CTX_free};
    require(signer && context &&
                EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, signer.get()) == 1,
            "OpenSSL offers Ed25519");
    const bool holds =
        EVP_DigestVerify(context.get(), signature.data(), signature.size(), text.data(), text.size()) == 1;
    ERR_clear_error();
    return holds;
}

std::optional<SharedSecret> shared_secret(const SigningKey& own, const PublicKey& other) {
    const std::optional<PublicKey> point = montgomery_form(other);
    if (!point) {
        return std::nullopt;
    }
    // RFC 8032, section 5.1.5: the scalar is the first half of this. X25519 prunes it likewise.
    std::array<std::uint8_t, 64> hash{};
    require(EVP_Digest(own.data(), own.size(), hash.data(), nullptr, EVP_sha512(), nullptr) == 1,
            "OpenSSL offers SHA-512");
    const KeyPointer scalar{
        EVP_PKEY_new_raw_private_key(EVP_PKEY_X25519, nullptr, hash.data(), hash.size() / 2), EVP_PKEY_free};
    const KeyPointer peer{EVP_PKEY_new_raw_public_key(EVP_PKEY_X25519, nullptr, point->data(), point->size()),
                          EVP_PKEY_free};
    require(scalar && peer, "OpenSSL offers X25519");
    const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context{
        EVP_PKEY_CTX_new(scalar.get(), nullptr), EVP_PKEY_CTX_free};
    SharedSecret secret{};
    std::size_t length = secret.size();
    const bool is_agreed = context && EVP_PKEY_derive_init(context.get()) == 1 &&
                           EVP_PKEY_derive_set_peer(context.get(), peer.get()) == 1 &&
                           EVP_PKEY_derive(context.get(), secret.data(), &length) == 1;
    ERR_clear_error();
    return is_agreed ? std::optional{secret} : std::nullopt;
}

std::array<std::uint8_t, 32> hmac_sha256(ByteView key, ByteView text) {
    std::array<std::uint8_t, 32> mac{};
    require(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), text.data(), text.size(), mac.data(),
                 nullptr) != nullptr,
            "OpenSSL offers HMAC-SHA-256");
    return mac;
}

// For a key of one block, HKDF-Expand is one HMAC. OpenSSL's own HKDF spends most of its time on setting up.
void expand_key(ByteView secret, std::string_view purpose, ByteView detail, std::span<std::uint8_t> key) {
    Bytes info(purpose.begin(), purpose.end());
    info.push_back(0);  // so that no purpose is the start of another
    info.insert(info.end(), detail.begin(), detail.end());
    info.push_back(1);  // the block's number
    const auto block = hmac_sha256(secret, info);
    require(key.size() <= block.size(), "a derived key takes one block");
    std::copy_n(block.begin(), key.size(), key.begin());
}

}  // namespace emberline
