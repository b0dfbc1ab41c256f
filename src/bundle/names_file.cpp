#include "bundle/names_file.h"

#include "bundle/mesh_document.h"
#include "bundle/private_files.h"
#include "core/base/names.h"

namespace emberline {

void write_names(const std::filesystem::path& folder, MeshId mesh, const Directory& directory) {
    if (directory.units.empty()) {
        if (exists(folder / names_file)) {
            remove_for_good(folder / names_file);
        }
        return;
    }
    nlohmann::json units;
    for (const UnitLabel& unit : directory.units) {
        units.push_back({{"node", unit.id}, {"name", unit.name}, {"zones", unit.zones}});
        if (unit.place) {
            units.back()["latitude"] = unit.place->latitude;
            units.back()["longitude"] = unit.place->longitude;
        }
    }
    write_document(folder / names_file,
                   {{"mesh", hex_name(mesh)}, {"revision", directory.revision}, {"units", std::move(units)}});
}

UnitLabel label_from_json(const nlohmann::json& unit) {
    UnitLabel label{.id = node_from_json(unit.at("node")), .zones = unit.at("zones")};
    if (!unit.at("name").is_null()) {
        label.name = unit.at("name");
    }
    if (unit.contains("latitude") && !unit.at("latitude").is_null()) {
        label.place = {unit.at("latitude"), unit.at("longitude")};
    }
    return label;
}

Directory read_names(const std::filesystem::path& folder, MeshId mesh) {
    Directory directory;
    if (exists(folder / names_file)) {
        read_document(folder / names_file, [&](const nlohmann::json& document) {
            if (document.at("mesh") != hex_name(mesh)) {
                return;
            }
            directory.revision = document.value("revision", 0U);
            for (const nlohmann::json& unit : document.at("units")) {
                directory.units.push_back(label_from_json(unit));
            }
        });
    }
    return directory;
}

}  // namespace emberline
