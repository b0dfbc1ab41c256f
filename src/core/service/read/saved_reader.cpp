#include "core/service/read/saved_reader.h"

#include <fmt/core.h>

#include "core/base/require.h"

namespace emberline {

SavedReader::SavedReader(const NodeConfig& config, const Records& records, SavedLog& log)
    : log_(log),
      orders_(config.credentials, records, unsaved_, gossip_store_),
      watch_(records, unsaved_, *log.log_, orders_),
      trust_(config),
      verifier_(config, trust_, records, unsaved_),
      installation_(records, unsaved_),
      judge_({config, *log.log_, *log.zones_, verifier_, watch_, installation_}, records, unsaved_) {
    watch_.note_key(config.orders.key_number);
    trust_.follow(orders_, &watch_);
    verifier_.start(records, *log.log_, orders_);
}

service::Delivery SavedReader::read(LogIndex index) {
    service::Reading reading = judge_.read({}, index);
    if (std::holds_alternative<service::NotYet>(reading)) {
        std::ignore = log_.entry(index);  // judges a long condition to its end, or throws
        reading = judge_.read({}, index);
    }
    if (std::holds_alternative<service::NotYet>(reading)) {
        throw InputError(fmt::format(
            "an entry beside entry {} is missing or damaged here: use another node's log", index));
    }
    return std::get<service::Delivery>(std::move(reading));
}

}  // namespace emberline
