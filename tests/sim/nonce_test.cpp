// Frames do not show their nonces, so the linker routes OpenSSL's calls through this file
// (src/sim/CMakeLists.txt), which sees what the cipher is really given.
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "core/wire/cipher.h"
#include "sim/stories.h"

namespace {

thread_local std::vector<emberline::Nonce>* sealing_nonces = nullptr;

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming): the linker's names
extern "C" decltype(EVP_CipherInit_ex) __real_EVP_CipherInit_ex;
extern "C" int __wrap_EVP_CipherInit_ex(EVP_CIPHER_CTX* context, const EVP_CIPHER* cipher, ENGINE* engine,
                                        const unsigned char* key, const unsigned char* nonce, int encrypt) {
    if (sealing_nonces != nullptr && nonce != nullptr && EVP_CIPHER_CTX_is_encrypting(context) == 1) {
        std::copy_n(nonce, sizeof(emberline::Nonce), sealing_nonces->emplace_back().begin());
    }
    return __real_EVP_CipherInit_ex(context, cipher, engine, key, nonce, encrypt);
}

// A hearer of a masked frame seals twice to find its tag, which it then compares. Neither goes on the air.
extern "C" decltype(CRYPTO_memcmp) __real_CRYPTO_memcmp;
extern "C" int __wrap_CRYPTO_memcmp(const void* one, const void* other, std::size_t bytes) {
    if (sealing_nonces != nullptr && bytes == emberline::tag_bytes - sizeof(std::uint16_t)) {
        const emberline::Nonce heard = sealing_nonces->back();
        sealing_nonces->pop_back();
        EXPECT_EQ(sealing_nonces->back(), heard);
        sealing_nonces->pop_back();
    }
    return __real_CRYPTO_memcmp(one, other, bytes);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace emberline {
namespace {

TEST(NonceStory, NoneIsUsedTwiceAcrossPowerCutsRestoredDisksAndTwins) {
    Scenario scenario = field(yard_of(9), 2);
    add_load(scenario, nodes(1, 2), 2, 0s, 100s);
    add_fault(scenario, FaultKind::crash, nodes(1, 9), 10s, 11s);
    add_fault(scenario, FaultKind::wipe, {node(3)}, 30s, 30010ms);
    add_fault(scenario, FaultKind::rollback, {node(1)}, 40s, 41s, 20s);
    add_fault(scenario, FaultKind::rollback, {node(1)}, 60s, 61s, 40s);
    Mesh mesh{scenario, {.spares = {{node(1), {0, 0}}}}};
    std::size_t frames = 0;
    mesh.on_air = [&](const AirRecord&) { ++frames; };

    std::vector<Nonce> nonces;
    sealing_nonces = &nonces;
    mesh.run_for(140s);
    mesh.boot_twin(spare_node(0), true);
    mesh.run_for(20s);
    sealing_nonces = nullptr;

    EXPECT_GE(nonces.size(), frames);
    EXPECT_GT(frames, 500);
    std::ranges::sort(nonces);
    EXPECT_EQ(std::ranges::adjacent_find(nonces), nonces.end());
}

}  // namespace
}  // namespace emberline
