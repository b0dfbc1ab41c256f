#include "core/service/proof/authority.h"

#include "core/base/bits.h"
#include "core/port/crypto.h"

namespace emberline {

namespace {

constexpr unsigned generation_bits = 32;

Bytes name_of_holder(NodeId id, std::uint32_t generation, std::optional<AdminSalt> salt) {
    BitWriter name;
    name.bits(static_cast<std::uint64_t>(id), node_bits);
    name.bits(generation, generation_bits);
    if (salt) {
        name.bits(*salt, std::numeric_limits<AdminSalt>::digits);
    }
    return std::move(name).take();
}

Bytes name_of_holder(const Authority& authority, NodeId id, const std::map<NodeId, AdminSalt>& salts) {
    return name_of_holder(id, authority.generations.contains(id) ? authority.generations.at(id) : 0,
                          salts.contains(id) ? std::optional{salts.at(id)} : std::nullopt);
}

}  // namespace

SigningKey Authority::signing_key() const {
    return derive_key<SigningKey>(secret, "authority");
}

PublicKey Authority::public_key() const {
    return public_key_of(signing_key());
}

NodeKey Authority::node_key(NodeId id, UnitGeneration generation) const {
    Bytes name = name_of_holder(*this, id, node_salts);
    if (generation == 0) {
        return derive_key<NodeKey>(secret, "node", name);
    }
    std::ranges::copy(name_of_holder(id, generation, std::nullopt), std::back_inserter(name));
    return derive_key<NodeKey>(secret, "generation", name);
}

NodeKey Authority::group_key(IdGroup group) const {
    return derive_key<NodeKey>(secret, "group",
                               name_of_holder(static_cast<NodeId>(group.prefix), group.bits, std::nullopt));
}

SigningKey Authority::console_key(NodeId id) const {
    if (const auto unit = incarnations.find(id); unit != incarnations.end()) {
        return derive_key<SigningKey>(secret, "enrolled",
                                      name_of_holder(id, unit->second.generation, unit->second.salt));
    }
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
    if (const auto unit = authority_.incarnations.find(id); unit != authority_.incarnations.end()) {
        for (UnitGeneration generation = 1; generation <= unit->second.generation; ++generation) {
            credentials.generation_keys.push_back(authority_.node_key(id, generation));
        }
    }
    if (authority_.grouped.contains(id) && !authority_.generations.contains(id)) {
        for (unsigned bits = 1; bits <= IdGroup::bits_max; ++bits) {
            credentials.group_keys.push_back(authority_.group_key(IdGroup::around(id, bits)));
        }
    }
    if (shared_.consoles.contains(id) || authority_.incarnations.contains(id)) {
        credentials.signing = authority_.console_key(id);
    }
    if (const auto console = shared_.consoles.find(id); console != shared_.consoles.end()) {
        for (const auto& [target, key] : node_keys_) {
            credentials.pair_keys[target] = pair_key_of(key, console->second);
        }
    }
    return credentials;
}

}  // namespace emberline
