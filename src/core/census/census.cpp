#include "core/census/census.h"

#include <cstdlib>
#include <utility>

namespace emberline {

namespace {

using namespace std::chrono_literals;

constexpr Stamp stamps_in(Duration time) {
    return time / stamp_tick;
}

// A unit that dies just after it has answered misses the next census, which ends within the time that a
// result holds.
constexpr Stamp result_life = stamps_in(120s);
constexpr Stamp watch_gap = stamps_in(80s);
constexpr Stamp eager_gap = stamps_in(40s);
// A census ends once no new answer has come for this long.
constexpr Duration quiet_end = 8s;
constexpr Stamp round_life = result_life;
// Its caller's time has come along with it, so a call from further ahead is malformed.
constexpr Stamp lead_max = stamps_in(2s);
// A level that wavers is no news.
constexpr int battery_step = 5;

bool is_news(const UnitReport& told, UnitReport present) {
    const std::optional<std::uint8_t> before = told.state.battery_percent;
    std::optional<std::uint8_t>& level = present.state.battery_percent;
    if (before && level && std::abs(*before - *level) < battery_step) {
        level = before;
    }
    return present != told;
}

}  // namespace

void Census::want(Instant now, Stamp mesh_time, bool eager) {
    wanted_since_ =
        std::max({wanted_since_.value_or(0), mesh_time - (eager ? eager_gap : watch_gap), Stamp{1}});
    look(now, mesh_time);
}

void Census::look(Instant now, Stamp mesh_time) {
    if (round_ && gathered_ &&
        (now > std::max(round_->planned_end(), last_answer_) + quiet_end ||
         mesh_time > latest_.at + round_life)) {
        finish();
    }
    if (round_ && mesh_time > latest_.at + round_life) {
        round_.reset();
    }
    if (!wanted_since_ || gathered_) {
        return;
    }
    // A caller that has died never sends its result.
    const bool is_under_way =
        round_ && table_.finished() < latest_.at && now < round_->planned_end() + 3 * quiet_end;
    if (const Stamp reported = table_.reported(); std::max(reported, own_finished_) >= *wanted_since_) {
        wanted_since_.reset();
    } else if (!is_under_way && mesh_time > latest_.at) {
        join(now, mesh_time, {mesh_time, host_.config.id, reported}, 0);
    }
}

void Census::join(Instant now, Stamp mesh_time, const CensusCall& call, int level) {
    latest_ = call;
    const Answers own{{host_.config.id, answer_to(call)}};
    round_.emplace(now,
                   CensusRound::Setting{call, now - (mesh_time - call.at) * stamp_tick,
                                        std::max(host_.config.nodes_at_founding, host_.config.roster.size()),
                                        host_.neighbours(now)},
                   level, own, random_.split());
    gathered_.reset();
    if (level == 0) {
        gathered_.emplace();
        gather(now, own);
    }
}

std::optional<UnitReport> Census::answer_to(const CensusCall& call) {
    if (UnitReport present = host_.own_report(); !told_ || is_news(*told_, present)) {
        told_ = std::move(present);
        changed_ = call.at;
    }
    const bool is_known = call.since > 0 ? changed_ <= call.since : told_ == UnitReport{};
    return is_known ? std::nullopt : told_;
}

void Census::gather(Instant now, const Answers& answers) {
    const std::size_t before = gathered_->size();
    gathered_->insert(answers.begin(), answers.end());
    last_answer_ = gathered_->size() > before ? now : last_answer_;
    table_.take(latest_, answers);
}

void Census::finish() {
    table_.finish(latest_);
    own_finished_ = latest_.at;
    wanted_since_.reset();
    CensusResult result{latest_, true, std::exchange(gathered_, std::nullopt).value()};
    if (census_notice(result).body.size() > notice_bytes_max) {
        result.has_reports = false;
        for (auto& [id, report] : result.answers) {
            report.reset();
        }
    }
    if (Notice notice = census_notice(result); notice.body.size() <= notice_bytes_max) {
        host_.gossip.post(std::move(notice));
    }
}

void Census::hear_notice(Stamp mesh_time, const Notice& notice) {
    const std::optional<CensusResult> result = read_census_notice(notice);
    if (result && result->call.at <= mesh_time + lead_max && host_.gossip.post(notice) &&
        host_.config.role == Role::console) {
        table_.take(result->call, result->answers, result->has_reports);
        table_.finish(result->call);
    }
}

Bytes Census::rider(Instant now, Stamp /*mesh_time*/) {
    const std::optional<CensusRider> said = round_ ? round_->say(now) : std::nullopt;
    return said ? encode_rider(*said) : Bytes{};
}

void Census::hear_rider(Instant now, Stamp mesh_time, NodeId /*sender*/, BootId /*boot*/, ByteView bytes) {
    const std::optional<CensusRider> heard = bytes.empty() ? std::nullopt : decode_rider(bytes);
    if (!heard || heard->call.at > mesh_time + lead_max || heard->call.at + round_life < mesh_time) {
        return;
    }
    if (heard->call > latest_) {
        join(now, mesh_time, heard->call, std::min(heard->level + 1, census_level_max));
    }
    if (round_ && heard->call == latest_) {
        round_->hear(now, *heard);
        if (gathered_) {
            gather(now, heard->answers);
        } else if (host_.config.role == Role::console) {
            table_.take(latest_, heard->answers);
        }
    }
}

UnitStatus Census::status_of(NodeId unit, Stamp mesh_time) const {
    const auto found = table_.rows().find(unit);
    const CensusTable::Row row = found != table_.rows().end() ? found->second : CensusTable::Row{};
    const auto age_of = [&](Stamp then) {
        const Duration age = std::max<Stamp>(mesh_time - then, 0) * stamp_tick * host_.config.radio.slowdown;
        return then > 0 ? std::optional{age} : std::nullopt;
    };
    UnitStatus status{
        .heard_age = age_of(row.heard), .state = row.report.state, .state_age = age_of(row.reported)};
    if (const Stamp latest = std::max(row.heard, table_.finished());
        latest > 0 && mesh_time - latest <= result_life) {
        status.heard = row.heard == latest;
    }
    return status;
}

}  // namespace emberline
