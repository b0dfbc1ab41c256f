#include "core/service/read/saved_reader.h"

#include <fmt/core.h>

#include "core/base/require.h"

namespace emberline {

SavedReader::SavedReader(const NodeConfig& config, const Records& records, SavedLog& log)
    : log_(log),
      trust_(config),
      verifier_(config, trust_, records, unsaved_),
      installation_(records, unsaved_, Pace{config.radio}),
      judge_({config, *log.log_, *log.roster_, verifier_, installation_}) {
    trust_.follow(log.roster_->chain(), &log.roster_->watch());
    verifier_.start(records, *log.log_, log.roster_->chain());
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
