// Keys in JSON: hexadecimal, and by the number of their holder.
#pragma once

#include <map>
#include <nlohmann/json.hpp>

#include "bundle/secrets.h"

namespace emberline {

template <typename Number, typename Key>
[[nodiscard]] nlohmann::json keys_to_json(const std::map<Number, Key>& keys) {
    nlohmann::json document = nlohmann::json::object();
    for (const auto& [number, key] : keys) {
        document[std::to_string(static_cast<unsigned>(number))] = key_to_hex(key);
    }
    return document;
}

template <typename Key>
[[nodiscard]] Key key_from_json(const nlohmann::json& value) {
    return key_from_hex<Key>(value.get<std::string>());
}

template <typename Key, typename Number = NodeId>
[[nodiscard]] std::map<Number, Key> keys_from_json(const nlohmann::json& document) {
    std::map<Number, Key> keys;
    for (const auto& [number, key] : document.items()) {
        keys[static_cast<Number>(std::stoul(number))] = key_from_json<Key>(key);
    }
    return keys;
}

}  // namespace emberline
