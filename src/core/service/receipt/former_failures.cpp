#include "core/service/receipt/former_failures.h"

#include <utility>

#include "core/base/bits.h"
#include "core/entry/command_body.h"

namespace emberline {

FormerFailures::FormerFailures(const Records& records, WriteQueue& writes, LogIndex delivered)
    : writes_(writes) {
    const auto record = records.find(former_failures_key);
    if (record == records.end()) {
        return;
    }
    BitReader in{record->second};
    LogIndex index = 0;
    for (std::uint64_t left = in.number_up_to(kept_max); left > 0 && index <= delivered; --left) {
        indexes_.insert(index += in.number_up_to(log_index_max));
    }
    if (!in.ok() || index > delivered) {
        indexes_.clear();
        writes_.erase(former_failures_key);
    }
}

void FormerFailures::add(LogIndex index) {
    if (!indexes_.insert(index).second) {
        return;
    }
    if (indexes_.size() > kept_max) {
        indexes_.erase(indexes_.begin());
    }
    BitWriter out;
    out.number(indexes_.size());
    for (LogIndex last = 0; const LogIndex each : indexes_) {
        out.number(each - std::exchange(last, each));
    }
    writes_.put(former_failures_key, std::move(out).take());
}

}  // namespace emberline
