#include "core/service/proof/authority.h"

#include "core/base/bits.h"
#include "core/service/proof/crypto.h"

namespace emberline {

namespace {

constexpr unsigned generation_bits = 32;

Bytes name_of_holder(const Authority& authority, NodeId id, const std::map<NodeId, AdminSalt>& salts) {
    const auto generation = authority.generations.find(id);
    BitWriter name;
    name.bits(static_cast<std::uint64_t>(id), node_bits);
    name.bits(generation == authority.generations.end() ? 0 : generation->second, generation_bits);
    if (const auto salt = salts.find(id); salt != salts.end()) {
        name.bits(salt->second, std::numeric_limits<AdminSalt>::digits);
    }
    return std::move(name).take();
}

}  // namespace

SigningKey Authority::signing_key() const {
    return derive_key<SigningKey>(secret, "authority");
}

PublicKey Authority::public_key() const {
    return public_key_of(signing_key());
}

NodeKey Authority::node_key(NodeId id) const {
    return derive_key<NodeKey>(secret, "node", name_of_holder(*this, id, node_salts));
}

SigningKey Authority::console_key(NodeId id) const {
    return derive_key<SigningKey>(secret, "console", name_of_holder(*this, id, console_salts));
}

CredentialIssuer::CredentialIssuer(Authority authority, const std::map<NodeId, Role>& roles)
    : authority_(std::move(authority)),
      shared_{.authority = authority_.public_key(), .policy = authority_.policy} {
    for (const auto& [id, role] : roles) {
        node_keys_[id] = authority_.node_key(id);
        if (role == Role::console) {
            shared_.consoles[id] = public_key_of(authority_.console_key(id));
        }
    }
}

Credentials CredentialIssuer::credentials_for(NodeId id) const {
    Credentials credentials = shared_;
    credentials.own = node_keys_.at(id);
    if (const auto console = shared_.consoles.find(id); console != shared_.consoles.end()) {
        credentials.signing = authority_.console_key(id);
        for (const auto& [target, key] : node_keys_) {
            credentials.pair_keys[target] = pair_key_of(key, console->second);
        }
    }
    return credentials;
}

}  // namespace emberline
