#include "bundle/names_file.h"

#include <fmt/core.h>

#include "bundle/mesh_document.h"
#include "bundle/private_files.h"
#include "core/base/names.h"
#include "core/base/require.h"

namespace emberline {

namespace {

nlohmann::json labels_to_json(const std::vector<UnitLabel>& labels) {
    nlohmann::json units = nlohmann::json::array();
    for (const UnitLabel& unit : labels) {
        units.push_back({{"node", unit.id}, {"name", unit.name}, {"zones", unit.zones}});
        if (!unit.kind.empty()) {
            units.back()["kind"] = unit.kind;
        }
        if (unit.place) {
            units.back()["latitude"] = unit.place->latitude;
            units.back()["longitude"] = unit.place->longitude;
        }
    }
    return units;
}

// Release 1.0.0 had none.
bool is_bundle_with_names(const std::filesystem::path& folder) {
    bool has_names = false;
    if (exists(folder / bundle_config_file)) {
        read_document(folder / bundle_config_file,
                      [&](const nlohmann::json& document) { has_names = document.at("format") > 1; });
    }
    return has_names;
}

}  // namespace

nlohmann::json directory_to_json(const Directory& directory) {
    return {{"revision", directory.revision}, {"units", labels_to_json(directory.units)}};
}

Directory directory_from_json(const nlohmann::json& document) {
    Directory directory{.revision = document.value("revision", 0U)};
    std::ranges::transform(document.at("units"), std::back_inserter(directory.units), label_from_json);
    return directory;
}

nlohmann::json former_roster_to_json(const FormerRoster& roster) {
    nlohmann::json spells = nlohmann::json::array();
    for (const ZoneSpell& spell : roster.spells) {
        spells.push_back(
            {{"node", spell.unit}, {"zone", spell.zone}, {"after", spell.after}, {"through", spell.through}});
    }
    return {{"spells", spells}, {"known_after", roster.known_after}, {"overridden", roster.overridden}};
}

FormerRoster former_roster_from_json(const nlohmann::json& document) {
    FormerRoster roster{.known_after = document.at("known_after"), .overridden = document.at("overridden")};
    for (const nlohmann::json& spell : document.at("spells")) {
        roster.spells.push_back(
            {node_from_json(spell.at("node")), spell.at("zone"), spell.at("after"), spell.at("through")});
    }
    return roster;
}

void write_names(const std::filesystem::path& folder, MeshId mesh, const Directory& directory) {
    nlohmann::json document = directory_to_json(directory);
    document["mesh"] = hex_name(mesh);
    write_document(folder / names_file, std::move(document));
}

UnitLabel label_from_json(const nlohmann::json& unit) {
    UnitLabel label{.id = node_from_json(unit.at("node")), .zones = unit.at("zones")};
    if (!unit.at("name").is_null()) {
        label.name = unit.at("name");
    }
    if (unit.contains("kind") && !unit.at("kind").is_null()) {
        label.kind = unit.at("kind");
    }
    if (unit.contains("latitude") && !unit.at("latitude").is_null()) {
        label.place = {unit.at("latitude"), unit.at("longitude")};
    }
    return label;
}

Directory read_names(const std::filesystem::path& folder, MeshId mesh) {
    std::optional<Directory> directory;
    if (exists(folder / names_file)) {
        read_document(folder / names_file, [&](const nlohmann::json& document) {
            if (document.at("mesh") == hex_name(mesh)) {
                directory = directory_from_json(document);
            }
        });
    }
    if (!directory && is_bundle_with_names(folder)) {
        throw InputError(fmt::format("{} lacks its {}: copy the whole folder", folder.string(), names_file));
    }
    return directory.value_or(Directory{});
}

}  // namespace emberline
