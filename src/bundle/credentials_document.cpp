#include "bundle/credentials_document.h"

#include "bundle/secrets.h"

namespace emberline {
namespace {

using nlohmann::json;

template <typename Key>
json keys_to_json(const std::map<NodeId, Key>& keys) {
    json document = json::object();
    for (const auto& [id, key] : keys) {
        document[std::to_string(static_cast<unsigned>(id))] = key_to_hex(key);
    }
    return document;
}

template <typename Key>
Key key_from_json(const json& value) {
    return key_from_hex<Key>(value.get<std::string>());
}

template <typename Key>
std::map<NodeId, Key> keys_from_json(const json& document) {
    std::map<NodeId, Key> keys;
    for (const auto& [id, key] : document.items()) {
        keys[static_cast<NodeId>(std::stoul(id))] = key_from_json<Key>(key);
    }
    return keys;
}

}  // namespace

json credentials_to_json(const Credentials& credentials) {
    json document{{"authority", key_to_hex(credentials.authority)},
                  {"own", key_to_hex(credentials.own)},
                  {"consoles", keys_to_json(credentials.consoles)}};
    if (credentials.signing) {
        document["signing"] = key_to_hex(*credentials.signing);
        document["pairs"] = keys_to_json(credentials.pair_keys);
    }
    return document;
}

Credentials credentials_from_json(const json& document) {
    Credentials credentials{.authority = key_from_json<PublicKey>(document.at("authority")),
                            .own = key_from_json<NodeKey>(document.at("own")),
                            .consoles = keys_from_json<PublicKey>(document.at("consoles"))};
    if (document.contains("signing")) {
        credentials.signing = key_from_json<SigningKey>(document.at("signing"));
        credentials.pair_keys = keys_from_json<PairKey>(document.at("pairs"));
    }
    return credentials;
}

}  // namespace emberline
