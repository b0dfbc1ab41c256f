#include "core/service/read/incidents.h"

#include <fmt/core.h>

#include "core/base/bits.h"
#include "core/disk/records.h"
#include "core/entry/admin_record.h"
#include "core/entry/command_body.h"

namespace emberline {
namespace {
constexpr std::string_view record_prefix = "read/incident/";
}  // namespace

Incidents::Incidents(const NodeConfig& config, const Records& records, WriteQueue& writes)
    : config_(config), writes_(writes) {
    for (const auto& [key, bytes] : records_under(records, record_prefix)) {
        starts_.insert(BitReader{bytes}.number_up_to(log_index_max));
    }
}

void Incidents::on_prefix(LogIndex index, const StoredEntry& entry) {
    if (may_hold_admin_record(entry.body) &&
        begins_incident(config_.credentials.authority, index, open_entry(index, entry).payload)) {
        starts_.insert(index);
        writes_.put(fmt::format("{}{}", record_prefix, index), number_record(index));
    }
}

LogIndex Incidents::began_at(LogIndex last) const {
    const auto later = starts_.upper_bound(last);
    return later != starts_.begin() ? *std::prev(later) : std::min(last, config_.inheritance.entries);
}

}  // namespace emberline
