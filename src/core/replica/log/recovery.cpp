#include "core/replica/log/recovery.h"

#include "core/base/bits.h"
#include "core/base/formats.h"
#include "core/port/folder_owner.h"

namespace emberline {

namespace {

constexpr const char* identity_key = "identity";
constexpr unsigned version_bits = 16;  // first in every format, so that any node can read it

// The end of a run of readable entries from index 1, by bisection. Holes that it misses are refilled later.
std::optional<LogPosition> find_surviving_entries(const LogReader& reader) {
    std::optional<LogPosition> end;
    LogIndex readable = 0;
    for (LogIndex unreadable = log_index_max; readable + 1 < unreadable;) {
        const LogIndex middle = readable + (unreadable - readable) / 2;
        const std::optional<Bytes> bytes = reader.read_entry(middle);
        if (const std::optional<StoredEntry> entry = bytes ? decode_stored(*bytes) : std::nullopt) {
            end = LogPosition{middle, entry->hash};
            readable = middle;
        } else {
            unreadable = middle;
        }
    }
    return end;
}

void discard_protocol_records(Records& records, WriteQueue& writes) {
    std::erase_if(records, [&](const Records::value_type& record) {
        const bool discarded = record.first.starts_with("order/") || record.first.starts_with("log/");
        if (discarded) {
            writes.erase(record.first);
        }
        return discarded;
    });
}

}  // namespace

Records::value_type identity_record(const NodeConfig& config) {
    BitWriter out;
    out.bits(disk_format_version, version_bits);
    out.bits(static_cast<std::uint64_t>(config.mesh), mesh_bits);
    out.bits(static_cast<std::uint64_t>(config.id), node_bits);
    return {identity_key, std::move(out).take()};
}

unsigned format_of_records(const Records& records) {
    const auto identity = records.find(identity_key);
    return identity == records.end() ? disk_format_version
                                     : static_cast<unsigned>(BitReader{identity->second}.bits(version_bits));
}

void check_identity(const NodeConfig& config, const Records& records) {
    const auto identity = records.find(identity_key);
    if (identity == records.end()) {
        return;
    }
    BitReader in{identity->second};
    const FolderOwner owner{static_cast<unsigned>(in.bits(version_bits)), MeshId{in.bits(mesh_bits)},
                            static_cast<NodeId>(in.bits(node_bits))};
    check_folder_owner("this data folder", owner, config.mesh, config.id);
}

LogRecords recover_log(const NodeConfig& config, Recovered& recovered, const LogReader& reader,
                       WriteQueue& writes) {
    check_identity(config, recovered.records);
    for (const std::string& key : recovered.upgraded) {
        recovered.records.contains(key) ? writes.put(key, recovered.records.at(key)) : writes.erase(key);
    }
    Bytes identity = identity_record(config).second;
    if (const auto saved = recovered.records.find(identity_key);
        saved == recovered.records.end() || saved->second != identity) {
        writes.put(identity_key, std::move(identity));
    }
    std::optional<LogRecords> intact = decode_log_records(config, recovered.records);
    if (intact && !recovered.damaged) {
        return std::move(*intact);
    }
    recovered.damaged = true;
    discard_protocol_records(recovered.records, writes);
    recovered.records[rejoining_key] = {};
    writes.put(rejoining_key, {});
    LogRecords blank = decode_log_records(config, {}).value();
    blank.copy = find_surviving_entries(reader);
    if (blank.copy) {
        writes.put(log_copy_key, encode_position(*blank.copy));
    }
    return blank;
}

}  // namespace emberline
