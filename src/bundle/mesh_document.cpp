#include "bundle/mesh_document.h"

#include <fmt/format.h>
#include <xxhash.h>

#include "bundle/names_file.h"
#include "bundle/private_files.h"
#include "bundle/secrets.h"
#include "core/base/names.h"
#include "core/base/require.h"

namespace emberline {
namespace {

using nlohmann::json;

// A program drops the fields that it does not know when it writes a file back, so it must refuse a later one.
constexpr int document_format = 3;

template <typename Number>
Number from_hex(const json& value) {
    return from_hex_name<Number>(value.get<std::string>()).value();
}

// A changed digit in a key, an id or a founder would otherwise make a node that quietly misbehaves.
std::string checksum(const json& document) {
    const std::string text = document.dump();
    return hex_name(XXH3_64bits(text.data(), text.size()));
}

// A mesh that has a dictionary keeps its id under this mask. So a unit with any other dictionary, or none, is
// of another mesh, and can never take a command for something else.
MeshId masked(MeshId mesh, const Dictionary& dictionary) {
    return MeshId{fmt::underlying(mesh) ^ XXH3_64bits(dictionary.bytes().data(), dictionary.bytes().size())};
}

}  // namespace

json mesh_to_json(const Bundle& bundle) {
    json document{{"key", key_to_hex(bundle.config.key)},
                  {"nodes_at_founding", bundle.config.nodes_at_founding},
                  {"founders", json::array()}};
    if (const Dictionary& dictionary = bundle.config.dictionary; dictionary.empty()) {
        document["mesh"] = hex_name(bundle.config.mesh);
    } else {
        document["dictionary"] = key_to_hex(dictionary.bytes());
        document["masked_mesh"] = hex_name(masked(bundle.config.mesh, dictionary));
    }
    for (const Founder& founder : bundle.config.founders) {
        document["founders"].push_back({{"node", founder.node}, {"boot", hex_name(founder.boot)}});
    }
    if (bundle.config.radio.slowdown != 1) {
        document["slowdown"] = bundle.config.radio.slowdown;
    }
    if (bundle.predecessor) {
        document["predecessor"] = {{"mesh", hex_name(*bundle.predecessor)},
                                   {"entries", bundle.config.inheritance.entries},
                                   {"hash", hex_name(bundle.config.inheritance.hash)},
                                   {"forged", bundle.config.inherited_forged},
                                   {"roster", former_roster_to_json(bundle.config.former_roster)}};
    }
    return document;
}

Bundle mesh_from_json(const json& document) {
    Bundle bundle;
    if (document.contains("dictionary")) {
        bundle.config.dictionary = Dictionary{bytes_from_hex(document.at("dictionary").get<std::string>())};
        bundle.config.mesh = masked(from_hex<MeshId>(document.at("masked_mesh")), bundle.config.dictionary);
    } else {
        bundle.config.mesh = from_hex<MeshId>(document.at("mesh"));
    }
    bundle.config.key = key_from_hex(document.at("key").get<std::string>());
    bundle.config.nodes_at_founding = document.value("nodes_at_founding", std::size_t{0});
    bundle.config.radio.slowdown = std::clamp(document.value("slowdown", 1), 1, slowdown_max);
    bundle.config.provisioned_slowdown = bundle.config.radio.slowdown;
    for (const json& founder : document.at("founders")) {
        bundle.config.founders.push_back(
            {node_from_json(founder.at("node")), from_hex<BootId>(founder.at("boot"))});
    }
    if (const auto before = document.find("predecessor"); before != document.end()) {
        bundle.predecessor = from_hex<MeshId>(before->at("mesh"));
        bundle.config.inheritance = {before->at("entries").get<LogIndex>(),
                                     from_hex<LogHash>(before->at("hash"))};
        bundle.config.inherited_forged = before->value("forged", std::vector<LogIndex>{});
        if (before->contains("roster")) {
            bundle.config.former_roster = former_roster_from_json(before->at("roster"));
        }
    }
    return bundle;
}

NodeId node_from_json(const json& value) {
    return NodeId{value.get<std::uint16_t>()};
}

Role role_from_json(const json& value) {
    return value.get<std::string>() == role_name(Role::console) ? Role::console : Role::relay;
}

std::string document_text(json document) {
    document["format"] = document_format;
    document["checksum"] = checksum(document);
    return document.dump(2) + '\n';
}

void write_document(const std::filesystem::path& path, json document) {
    write_private_file(path, document_text(std::move(document)));
}

void read_document(const std::filesystem::path& path, const std::function<void(const json&)>& read) {
    // The parser's own message could quote the key.
    json document = json::parse(read_small_file(path), nullptr, false);
    const auto refuse = [&path](std::string_view why) {
        throw InputError(fmt::format("{} {}", path.string(), why));
    };
    if (!document.is_object() || !document["format"].is_number_integer()) {
        refuse("is damaged, or was not written by `emberline provision`");
    }
    if (document["format"] > document_format) {
        refuse(fmt::format("has format {}, and this program reads up to format {}: it needs a later release",
                           document["format"].dump(), document_format));
    }
    const json expected = std::move(document["checksum"]);
    document.erase("checksum");
    if (!expected.is_string() || expected != checksum(document)) {
        refuse("is damaged or was edited by hand: its checksum does not match");
    }
    try {
        read(document);
    } catch (const std::exception& error) {
        refuse(fmt::format("is not the kind of file expected here: {}", error.what()));
    }
}

}  // namespace emberline
