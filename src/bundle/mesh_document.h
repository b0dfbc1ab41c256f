// The JSON that bundles and the mesh's register share. Its readers throw InputError.
#pragma once

#include <functional>
#include <nlohmann/json.hpp>

#include "bundle/bundle.h"

namespace emberline {

// The mesh's id, key, founders and predecessor: the same in all of a mesh's bundles.
[[nodiscard]] nlohmann::json mesh_to_json(const Bundle& bundle);
[[nodiscard]] Bundle mesh_from_json(const nlohmann::json& document);

[[nodiscard]] NodeId node_from_json(const nlohmann::json& value);
[[nodiscard]] Role role_from_json(const nlohmann::json& value);

// Both add a checksum and a format version. Any failure of `read` becomes an InputError that names the file.
void write_document(const std::filesystem::path& path, nlohmann::json document);
void read_document(const std::filesystem::path& path, const std::function<void(const nlohmann::json&)>& read);
// What write_document() writes.
[[nodiscard]] std::string document_text(nlohmann::json document);

}  // namespace emberline
