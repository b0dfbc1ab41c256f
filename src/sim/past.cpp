#include "sim/past.h"

#include "core/node.h"
#include "core/replica/log/recovery.h"
#include "core/replica/view/records.h"

namespace emberline {

Records records_after(const EarlierUse& past, const NodeConfig& config) {
    Records records = founding_records(config);
    if (past.views == 0) {
        return records;
    }
    ordering::CommittedState state{.view = ordering::founding_view(config)};
    state.view.number = past.views;
    state.view.voters.resize(std::min(state.view.voters.size(), voters_max));
    state.view.start = state.commit_point.tally = {past.stamp, past.messages};

    WriteQueue writes;
    ordering::RecordKeeper{writes}.save_views(state, std::nullopt);
    const WriteBatch batch = writes.take_batch().value();
    for (const auto& [key, value] : batch.records) {
        records[key] = value.value();
    }
    records.insert(identity_record(config));
    return records;
}

}  // namespace emberline
