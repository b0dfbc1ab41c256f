// Units' names and zones. They have a file of their own, so that they can change while keys stay.
#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "core/port/directory.h"
#include "core/port/former_roster.h"

namespace emberline {

inline constexpr std::string_view names_file = "names.json";

void write_names(const std::filesystem::path& folder, MeshId mesh, const Directory& directory);
// Throws InputError if it is damaged, or a bundle has lost it. Another mesh's file counts as missing.
[[nodiscard]] Directory read_names(const std::filesystem::path& folder, MeshId mesh);
// The register holds the same.
[[nodiscard]] nlohmann::json directory_to_json(const Directory& directory);
[[nodiscard]] Directory directory_from_json(const nlohmann::json& document);
[[nodiscard]] nlohmann::json former_labels_to_json(const FormerLabels& labels);
[[nodiscard]] FormerLabels former_labels_in(
    const nlohmann::json& document);  // under "labels", if it has that
[[nodiscard]] nlohmann::json former_roster_to_json(const FormerRoster& roster);
[[nodiscard]] FormerRoster former_roster_from_json(const nlohmann::json& document);
// As that file or the API gives a unit.
[[nodiscard]] UnitLabel label_from_json(const nlohmann::json& unit);

}  // namespace emberline
