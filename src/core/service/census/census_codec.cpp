#include "core/service/census/census_codec.h"

#include "core/base/two_way.h"
#include "core/entry/command_body.h"

namespace emberline {

namespace {

using namespace two_way;

constexpr NoticeKey result_key{.topic = Topic::census};
constexpr std::uint64_t stamp_max = (std::uint64_t{1} << packed_stamp_bits_max) - 1;
constexpr unsigned stamp_order = 20;
constexpr unsigned since_order = 13;
constexpr unsigned level_order = 3;
constexpr unsigned count_order = 3;
constexpr unsigned index_order = 11;
constexpr unsigned battery_bits = 7;
constexpr unsigned serial_bits = 8;
constexpr unsigned gap_order_bits = 4;
constexpr unsigned kind_bits = 2;

enum class CallKind : std::uint8_t { all_reports, changed_reports, identities, links };

CallKind kind_of(const CensusCall& call) {
    if (call.only_identities || call.only_links) {
        return call.only_links ? CallKind::links : CallKind::identities;
    }
    return call.since > 0 ? CallKind::changed_reports : CallKind::all_reports;
}

void code_call(auto& io, auto& call) {
    number(io, call.at, {stamp_max, stamp_order});
    bits(io, call.caller, node_bits);
    const CallKind kind = bits(io, kind_of(call), kind_bits);
    set(io, call.only_identities, kind == CallKind::identities);
    set(io, call.only_links, kind == CallKind::links);
    if (kind == CallKind::changed_reports) {
        const auto most = static_cast<std::uint64_t>(call.at);
        set(io, call.since, call.at - number(io, call.at - call.since, {most, since_order}));
    }
}

// Ids go as the gaps between them, in a code that suits the mean gap. A whole mesh takes a bit for each.
unsigned gap_order_of(const Answers& answers) {
    const std::size_t gap =
        answers.empty() ? 0 : static_cast<std::size_t>(answers.rbegin()->first) / answers.size();
    return static_cast<unsigned>(std::bit_width(gap / 2));
}

// Units mostly say the same few words, so a list spells each out once.
using Texts = std::vector<std::string>;

void code_text(auto& io, auto& words, Texts& spelled) {
    const auto known = static_cast<std::size_t>(std::ranges::find(spelled, words) - spelled.begin());
    const std::size_t place = number(io, known, {spelled.size()});
    if (place == spelled.size()) {
        text(io, words);
        spelled.push_back(words);
    }
    set(io, words, spelled[place]);
}

// These two take a unit's report, or a topic's.
auto outcome_in(auto& report) {
    return std::tie(report.index, report.mark, report.receipt, report.reason);
}

void code_outcome(auto& io, auto& report, Texts& spelled) {
    using enum ReceiptState;
    if (flag(io, report.index > 0)) {
        number(io, report.index, {log_index_max, index_order, 1});
        bits(io, report.mark, log_mark_bits);
    }
    if (flag(io, report.receipt != delivered)) {
        set(io, report.receipt, flag(io, report.receipt == failed) ? failed : done);
    }
    if (report.receipt == failed) {
        code_text(io, report.reason, spelled);
    }
}

void code_survey(BitWriter& out, const CensusCall& call, NodeId /*id*/, const UnitReport& report) {
    maybe(out, report.identity, [&](UnitIdentity identity) { write_identity(out, identity); });
    if (call.only_links) {
        write_surveyed(out, report.links);
    }
}

void code_survey(BitReader& in, const CensusCall& call, NodeId id, UnitReport& report) {
    maybe(in, report.identity, [&](UnitIdentity& identity) { identity = read_identity(in); });
    if (call.only_links) {
        report.links = read_surveyed(in, id);
    }
}

void code_state(auto& io, auto& report, Texts& spelled) {
    maybe(io, report.state.battery_percent,
          [&](auto& percent) { check(io, bits(io, percent, battery_bits) <= battery_percent_max); });
    code_text(io, report.state.text, spelled);
    code_outcome(io, report, spelled);
    list(io, report.state.topics, {topics_max}, [&](auto& topic) {
        code_text(io, topic.name, spelled);
        const bool is_expected = flag(io, topic.is_ready.has_value());
        const bool is_ready = flag(io, topic.is_ready.value_or(false));
        check(io, is_expected || !is_ready);
        set(io, topic.is_ready, is_expected ? std::optional{is_ready} : std::nullopt);
        flag(io, topic.has_position);
        if (flag(io, outcome_in(topic) == outcome_in(report))) {
            set(io, outcome_in(topic), outcome_in(report));
        } else {
            code_outcome(io, topic, spelled);
        }
    });
}

void code_answers(auto& io, const CensusCall& call, auto& answers) {
    const std::size_t count = number(io, answers.size(), {units_max, count_order});
    if (count == 0) {
        return;
    }
    const unsigned order = bits(io, gap_order_of(answers), gap_order_bits);
    const bool has_reports =
        flag(io, std::ranges::any_of(answers, [](const auto& one) { return one.second.has_value(); }));
    Texts spelled;
    std::uint64_t last = 0;
    items(io, answers, count, [&](auto& answer) {
        check(io, last < units_max);
        last += number(io, static_cast<std::uint64_t>(answer.first) - last, {units_max - last, order, 1});
        const NodeId id = set(io, answer.first, static_cast<NodeId>(last));
        if (has_reports && flag(io, answer.second.has_value())) {
            code_survey(io, call, id, value(io, answer.second));
            if (!call.only_links && !call.only_identities) {
                code_state(io, value(io, answer.second), spelled);
            }
        }
    });
}

void code_rider(auto& io, auto& rider) {
    code_call(io, rider.call);
    number(io, rider.place.recalls, {census_level_max});
    number(io, rider.place.level, {census_level_max, level_order});
    flag(io, rider.forwarder);
    flag(io, rider.wants_result);
    flag(io, rider.has_more);
    bits(io, rider.parent, node_bits);
    bits(io, rider.serial, serial_bits);
    number(io, rider.detours, {census_detours_max});
    code_answers(io, rider.call, rider.answers);
    list(io, rider.acknowledgements, {census_acknowledgements_max}, [&](auto& heard) {
        bits(io, heard.first, node_bits);
        bits(io, heard.second, serial_bits);
    });
}

void code_result(auto& io, auto& result) {
    code_call(io, result.call);
    flag(io, result.has_reports);
    code_answers(io, result.call, result.answers);
}

}  // namespace

Bytes encode_rider(const CensusPiggyback& rider) {
    BitWriter out;
    code_rider(out, rider);
    return std::move(out).take();
}

std::optional<CensusPiggyback> decode_rider(ByteView bytes) {
    BitReader in{bytes};
    CensusPiggyback rider;
    code_rider(in, rider);
    return in.ok() && in.rest().empty() ? std::optional{std::move(rider)} : std::nullopt;
}

Notice census_notice(const CensusResult& result) {
    BitWriter out;
    code_result(out, result);
    return {result_key, static_cast<std::uint64_t>(result.posted()), std::move(out).take()};
}

std::optional<CensusResult> read_census_notice(const Notice& notice) {
    BitReader in{notice.body};
    CensusResult result;
    code_result(in, result);
    const bool is_sound = in.ok() && in.rest().empty() && notice.key == result_key &&
                          notice.version >= static_cast<std::uint64_t>(result.call.at) &&
                          notice.version <= stamp_max;
    if (!is_sound) {
        return std::nullopt;
    }
    result.took = static_cast<Stamp>(notice.version) - result.call.at;
    return result;
}

}  // namespace emberline
