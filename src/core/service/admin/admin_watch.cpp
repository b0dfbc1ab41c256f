#include "core/service/admin/admin_watch.h"

#include "core/service/command/command_body.h"

namespace emberline {

namespace {

constexpr const char* record_key = "authority/known-through";
// Neighbours compare their notices in every hello, and make up a difference in seconds.
constexpr Duration notices_settle = std::chrono::minutes{1};

}  // namespace

AdminWatch::AdminWatch(const Records& records, WriteQueue& writes, const Log& log, const AdminChain& orders)
    : writes_(writes), log_(log), orders_(orders) {
    if (const auto record = records.find(record_key); record != records.end()) {
        known_through_ = BitReader{record->second}.number_up_to(log_index_max);
    }
}

void AdminWatch::look(Instant now, bool hears_mesh) {
    const std::pair seen{log_.state().base.index, orders_.count()};
    if (std::exchange(last_seen_, seen) != seen || !hears_mesh || lacks_some() || !quiet_since_) {
        quiet_since_ = now;
    } else if (now - *quiet_since_ >= notices_settle) {
        known_through_ = log_.state().base.index;
        BitWriter out;
        out.number(known_through_);
        writes_.put(record_key, std::move(out).take());
    }
}

bool AdminWatch::is_abreast() const {
    return !may_lack_some() && log_.state().judged.index + 1 >= log_.first_live();
}

}  // namespace emberline
