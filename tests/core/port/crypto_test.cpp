#include "core/port/crypto.h"

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>

#include "core/service/admin/admin_issuer.h"
#include "core/service/proof/pair_keyring.h"

namespace emberline {
namespace {

template <typename Array>
Array from_hex(std::string_view hex) {
    Array bytes{};
    boost::algorithm::unhex(hex, bytes.begin());
    return bytes;
}

TEST(Crypto, SignsAsRfc8032Does) {
    const auto key = from_hex<SigningKey>("4ccd089b28ff96da9db6c346ec114e0f5b8a319f35aba624da8cf6ed4fb8a6fb");
    const Bytes text{0x72};
    const PublicKey half = public_key_of(key);
    const Signature signature = sign(key, text);
    EXPECT_EQ(half, from_hex<PublicKey>("3d4017c3e843895a92b70aa74d1b7ebc9c982ccf2ec4968cc0cd55f12af4660c"));
    EXPECT_EQ(signature,
              from_hex<Signature>("92a009a9f0d4cab8720e820b5f642540a2b27b5416503f8fb3762223ebdb69da"
                                  "085ac1e43e15996e458f3613d0f11d8c387b2eaeb4302aeeb00d291612bb0c00"));
    EXPECT_TRUE(is_signed_by(half, text, signature));
    EXPECT_FALSE(is_signed_by(half, Bytes{0x73}, signature));
    EXPECT_FALSE(is_signed_by(half, text, ByteView{signature}.first(63)));
}

// Bundles hold such keys, so this must never change.
TEST(Crypto, ADerivedKeyIsRfc5869sFirstBlock) {
    const NodeKey secret{1, 2, 3};
    EXPECT_EQ(derive_key<SigningKey>(secret, "pair", Bytes{8, 9}),
              hmac_sha256(secret, Bytes{'p', 'a', 'i', 'r', 0, 8, 9, 1}));
}

// The value is from libsodium's crypto_sign_ed25519_*_to_curve25519 and crypto_scalarmult.
TEST(Crypto, TwoSigningKeysShareTheSecretThatLibsodiumGivesThem) {
    const auto secret =
        from_hex<SharedSecret>("610bd735680ed0c589b03062d56a08d544747115fae60184ba46092297aa713f");
    EXPECT_EQ(shared_secret({1}, public_key_of({2})), secret);
    EXPECT_EQ(shared_secret({2}, public_key_of({1})), secret);
    EXPECT_FALSE(shared_secret({1}, PublicKey{}));
    EXPECT_FALSE(shared_secret({1}, PublicKey{1}));
}

constexpr NodeId console{1};
constexpr NodeId gate{7};
constexpr NodeId relay{8};
const std::map<NodeId, Role> roles{{console, Role::console}, {gate, Role::relay}, {relay, Role::relay}};

TEST(Authority, GivesARelayNoSecretButItsOwn) {
    const CredentialIssuer issuer{{.secret = {1}}, roles};
    const Credentials of_gate = issuer.credentials_for(gate);
    const Credentials of_console = issuer.credentials_for(console);
    EXPECT_FALSE(of_gate.signing);
    EXPECT_TRUE(of_gate.pair_keys.empty());
    EXPECT_NE(of_gate.own, issuer.credentials_for(relay).own);
    EXPECT_EQ(of_gate.consoles,
              (std::map<NodeId, PublicKey>{{console, public_key_of(of_console.signing.value())}}));
    EXPECT_EQ(of_console.pair_keys.at(gate), pair_key_of(of_gate.own, of_gate.consoles.at(console)));
}

TEST(PairKeyring, AConsoleSharesAKeyWithEachLaterUnitThatNoEarlierOneHas) {
    Authority authority{.secret = {1}};
    std::map<NodeId, Role> units = roles;
    AdminHistory history;
    RosterLog roster;
    const auto bundle_of = [&](NodeId id) {
        return NodeConfig{.id = id, .credentials = CredentialIssuer{authority, units}.credentials_for(id)};
    };
    const NodeConfig sender = bundle_of(console);
    const PublicKey sender_key = sender.credentials.consoles.at(console);
    for (LogIndex index = 1; index <= 2; ++index) {
        const NodeConfig replaced = bundle_of(gate);
        enrol(gate, Role::relay, std::nullopt, index, authority, units, history);
        ASSERT_TRUE(roster.apply(index, read_order_as<Enrolment>(history.enrolments.at(gate)).value()));
        const Holder holder = roster.holder(gate);
        const PairKey key = PairKeyring{sender}.toward(gate, holder).value();
        EXPECT_EQ(PairKeyring{bundle_of(gate)}.with(sender_key, holder), key);
        EXPECT_NE(PairKeyring{replaced}.with(sender_key, holder), key);
    }
}

TEST(Authority, ChangesTheKeysOfOneIdWithItsGeneration) {
    const Authority before{.secret = {1}};
    const Authority after{.secret = {1}, .generations = {{console, 1}}};
    EXPECT_NE(before.console_key(console), after.console_key(console));
    EXPECT_NE(before.node_key(console), after.node_key(console));
    EXPECT_EQ(before.node_key(gate), after.node_key(gate));
    EXPECT_EQ(before.public_key(), after.public_key());
}

}  // namespace
}  // namespace emberline
