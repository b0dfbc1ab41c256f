#include "bundle/names_file.h"

#include <fmt/core.h>

#include "bundle/mesh_document.h"
#include "bundle/private_files.h"
#include "core/base/names.h"
#include "core/base/require.h"

namespace emberline {

namespace {

nlohmann::json label_to_json(const UnitLabel& unit) {
    nlohmann::json label{{"node", unit.id}, {"name", unit.name}, {"zones", unit.zones}};
    if (!unit.kind.empty()) {
        label["kind"] = unit.kind;
    }
    if (unit.place) {
        label["latitude"] = unit.place->latitude;
        label["longitude"] = unit.place->longitude;
    }
    return label;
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
    nlohmann::json units = nlohmann::json::array();
    std::ranges::transform(directory.units, std::back_inserter(units), label_to_json);
    return {{"revision", directory.revision}, {"units", units}};
}

Directory directory_from_json(const nlohmann::json& document) {
    Directory directory{.revision = document.value("revision", 0U)};
    std::ranges::transform(document.at("units"), std::back_inserter(directory.units), label_from_json);
    return directory;
}

nlohmann::json former_labels_to_json(const FormerLabels& labels) {
    nlohmann::json list = nlohmann::json::array();
    for (const auto& [key, label] : labels.until) {
        list.emplace_back(label_to_json(label))["through"] = key.second;
    }
    return list;
}

FormerLabels former_labels_in(const nlohmann::json& document) {
    FormerLabels labels;
    for (const nlohmann::json& unit : document.value("labels", nlohmann::json::array())) {
        const UnitLabel label = label_from_json(unit);
        labels.until[{label.id, unit.at("through").get<LogIndex>()}] = label;
    }
    return labels;
}

nlohmann::json former_roster_to_json(const FormerRoster& roster) {
    nlohmann::json spells = nlohmann::json::array();
    for (const ZoneSpell& spell : roster.spells) {
        spells.push_back(
            {{"node", spell.unit}, {"zone", spell.zone}, {"after", spell.after}, {"through", spell.through}});
    }
    return {{"spells", spells},
            {"known_after", roster.known_after},
            {"overridden", roster.overridden},
            {"labels", former_labels_to_json(roster.labels)}};
}

FormerRoster former_roster_from_json(const nlohmann::json& document) {
    FormerRoster roster{.known_after = document.at("known_after"),
                        .overridden = document.at("overridden"),
                        .labels = former_labels_in(document)};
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
    Directory directory;
    std::string owner;
    if (exists(folder / names_file)) {
        read_document(folder / names_file, [&](const nlohmann::json& document) {
            owner = document.at("mesh");
            directory = owner == hex_name(mesh) ? directory_from_json(document) : Directory{};
        });
    }
    if (owner != hex_name(mesh) && is_bundle_with_names(folder)) {
        throw InputError(fmt::format("{} lacks its {}{}: copy the whole folder", folder.string(), names_file,
                                     owner.empty() ? "" : ", since the one there belongs to mesh " + owner));
    }
    return directory;
}

}  // namespace emberline
