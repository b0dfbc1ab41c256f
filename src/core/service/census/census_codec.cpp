#include "core/service/census/census_codec.h"

#include "core/base/short_text.h"
#include "core/service/command/command_body.h"

namespace emberline {

namespace {

constexpr NoticeKey result_key{.topic = Topic::census};
constexpr std::uint64_t stamp_max = (std::uint64_t{1} << packed_stamp_bits_max) - 1;
constexpr unsigned stamp_order = 20;
constexpr unsigned since_order = 13;
constexpr unsigned level_order = 3;
constexpr unsigned count_order = 3;
constexpr unsigned index_order = 11;
constexpr unsigned battery_bits = 7;
constexpr unsigned links_order = 4;
constexpr std::size_t links_bytes_max = 255;
constexpr unsigned serial_bits = 8;
constexpr unsigned gap_order_bits = 4;
constexpr unsigned kind_bits = 2;
constexpr unsigned hellos_order = 4;

enum class CallKind : std::uint8_t { all_reports, changed_reports, identities, links };

CallKind kind_of(const CensusCall& call) {
    if (call.only_identities || call.only_links) {
        return call.only_links ? CallKind::links : CallKind::identities;
    }
    return call.since > 0 ? CallKind::changed_reports : CallKind::all_reports;
}

void write_call(BitWriter& out, const CensusCall& call) {
    out.number(static_cast<std::uint64_t>(call.at), stamp_order);
    out.bits(static_cast<std::uint64_t>(call.caller), node_bits);
    out.bits(static_cast<std::uint64_t>(kind_of(call)), kind_bits);
    if (kind_of(call) == CallKind::changed_reports) {
        out.number(static_cast<std::uint64_t>(call.at - call.since), since_order);
    }
}

CensusCall read_call(BitReader& in) {
    const std::uint64_t at = in.number_up_to(stamp_max, stamp_order);
    const auto caller = static_cast<NodeId>(in.bits(node_bits));
    const auto kind = static_cast<CallKind>(in.bits(kind_bits));
    return {static_cast<Stamp>(at), caller,
            static_cast<Stamp>(kind == CallKind::changed_reports ? at - in.number_up_to(at, since_order) : 0),
            kind == CallKind::identities, kind == CallKind::links};
}

// Ids go as the gaps between them, in a code that suits the mean gap. A whole mesh takes a bit for each.
template <typename Value>
unsigned gap_order_of(const std::map<NodeId, Value>& by_id) {
    const std::size_t gap =
        by_id.empty() ? 0 : static_cast<std::size_t>(by_id.rbegin()->first) / by_id.size();
    return static_cast<unsigned>(std::bit_width(gap / 2));
}

std::uint64_t read_next_id(BitReader& in, std::uint64_t last, unsigned order) {
    return last + (last < units_max ? in.number_up_to(units_max - last - 1, order) + 1 : in.fail());
}

void write_hellos(BitWriter& out, const HelloCounts& hellos) {
    const unsigned order = gap_order_of(hellos.heard);
    out.number(hellos.said, hellos_order);
    out.number(hellos.heard.size(), count_order);
    out.bits(order, gap_order_bits);
    std::uint64_t last = 0;
    for (const auto& [id, count] : hellos.heard) {
        out.number(static_cast<std::uint64_t>(id) - last - 1, order);
        out.number(count, hellos_order);
        last = static_cast<std::uint64_t>(id);
    }
}

HelloCounts read_hellos(BitReader& in) {
    const auto read_count = [&] {
        return static_cast<std::uint8_t>(in.number_up_to(tallied_hellos_max, hellos_order));
    };
    HelloCounts hellos{.said = read_count()};
    std::uint64_t left = in.number_up_to(tallied_neighbours_max, count_order);
    const auto order = static_cast<unsigned>(in.bits(gap_order_bits));
    for (std::uint64_t id = 0; left > 0 && in.ok(); --left) {
        id = read_next_id(in, id, order);
        hellos.heard[static_cast<NodeId>(id)] = read_count();
    }
    return hellos;
}

// Units mostly say the same few words, so a list spells each out once.
using Texts = std::vector<std::string>;

void write_text(BitWriter& out, const std::string& text, Texts& spelled) {
    const auto known = std::ranges::find(spelled, text);
    out.number(static_cast<std::uint64_t>(known - spelled.begin()));
    if (known == spelled.end()) {
        write_short_text(out, text);
        spelled.push_back(text);
    }
}

std::string read_text(BitReader& in, Texts& spelled) {
    const std::uint64_t place = in.number_up_to(spelled.size());
    if (place == spelled.size()) {
        spelled.push_back(read_short_text(in));
    }
    return spelled[place];
}

void write_report(BitWriter& out, const CensusCall& call, const UnitReport& report, Texts& spelled) {
    out.flag(!report.links.empty());
    if (!report.links.empty()) {
        out.number(report.links.size() - 1, links_order);
        for (const std::uint8_t byte : report.links) {
            out.bits(byte, 8);
        }
        return;
    }
    out.flag(report.identity.has_value());
    if (report.identity) {
        write_identity(out, *report.identity);
    }
    if (call.only_links) {
        write_hellos(out, report.hellos);
        return;
    }
    out.flag(report.state.battery_percent.has_value());
    if (report.state.battery_percent) {
        out.bits(*report.state.battery_percent, battery_bits);
    }
    write_text(out, report.state.text, spelled);
    out.flag(report.index > 0);
    if (report.index > 0) {
        out.number(report.index - 1, index_order);
        out.bits(static_cast<std::uint64_t>(report.mark), log_mark_bits);
    }
    out.flag(report.receipt != ReceiptState::delivered);
    if (report.receipt != ReceiptState::delivered) {
        out.flag(report.receipt == ReceiptState::failed);
    }
    if (report.receipt == ReceiptState::failed) {
        write_text(out, report.reason, spelled);
    }
}

UnitReport read_report(BitReader& in, const CensusCall& call, Texts& spelled) {
    UnitReport report;
    if (in.flag()) {
        report.links.resize(1 + in.number_up_to(links_bytes_max - 1, links_order));
        for (std::uint8_t& byte : report.links) {
            byte = static_cast<std::uint8_t>(in.bits(8));
        }
        return report;
    }
    if (in.flag()) {
        report.identity = read_identity(in);
    }
    if (call.only_links) {
        report.hellos = read_hellos(in);
        return report;
    }
    if (in.flag()) {
        const std::uint64_t percent = in.bits(battery_bits);
        report.state.battery_percent = percent <= battery_percent_max ? percent : in.fail();
    }
    report.state.text = read_text(in, spelled);
    if (in.flag()) {
        report.index = in.number_up_to(log_index_max - 1, index_order) + 1;
        report.mark = static_cast<LogMark>(in.bits(log_mark_bits));
    }
    if (in.flag()) {
        report.receipt = in.flag() ? ReceiptState::failed : ReceiptState::done;
    }
    if (report.receipt == ReceiptState::failed) {
        report.reason = read_text(in, spelled);
    }
    return report;
}

void write_answers(BitWriter& out, const CensusCall& call, const Answers& answers) {
    out.number(answers.size(), count_order);
    if (answers.empty()) {
        return;
    }
    const unsigned order = gap_order_of(answers);
    const bool has_reports =
        std::ranges::any_of(answers, [](const auto& one) { return one.second.has_value(); });
    out.bits(order, gap_order_bits);
    out.flag(has_reports);
    Texts spelled;
    std::uint64_t last = 0;
    for (const auto& [id, report] : answers) {
        out.number(static_cast<std::uint64_t>(id) - last - 1, order);
        last = static_cast<std::uint64_t>(id);
        if (has_reports) {
            out.flag(report.has_value());
        }
        if (report) {
            write_report(out, call, *report, spelled);
        }
    }
}

Answers read_answers(BitReader& in, const CensusCall& call) {
    Answers answers;
    Texts spelled;
    std::uint64_t left = in.number_up_to(units_max, count_order);
    const auto order = static_cast<unsigned>(left > 0 ? in.bits(gap_order_bits) : 0);
    const bool has_reports = left > 0 && in.flag();
    for (std::uint64_t id = 0; left > 0 && in.ok(); --left) {
        id = read_next_id(in, id, order);
        answers[static_cast<NodeId>(id)] =
            has_reports && in.flag() ? std::optional{read_report(in, call, spelled)} : std::nullopt;
    }
    return answers;
}

}  // namespace

Bytes encode_rider(const CensusPiggyback& rider) {
    BitWriter out;
    write_call(out, rider.call);
    out.number(static_cast<std::uint64_t>(rider.place.recalls));
    out.number(static_cast<std::uint64_t>(rider.place.level), level_order);
    out.flag(rider.forwarder);
    out.flag(rider.wants_result);
    out.flag(rider.has_more);
    out.bits(static_cast<std::uint64_t>(rider.parent), node_bits);
    out.bits(rider.serial, serial_bits);
    write_answers(out, rider.call, rider.answers);
    out.number(rider.acknowledgements.size());
    for (const auto& [sender, serial] : rider.acknowledgements) {
        out.bits(static_cast<std::uint64_t>(sender), node_bits);
        out.bits(serial, serial_bits);
    }
    return std::move(out).take();
}

std::optional<CensusPiggyback> decode_rider(ByteView bytes) {
    BitReader in{bytes};
    const CensusCall call = read_call(in);
    CensusPiggyback rider{.call = call,
                          .place = {static_cast<int>(in.number_up_to(census_level_max)),
                                    static_cast<int>(in.number_up_to(census_level_max, level_order))},
                          .forwarder = in.flag(),
                          .wants_result = in.flag(),
                          .has_more = in.flag(),
                          .parent = static_cast<NodeId>(in.bits(node_bits)),
                          .serial = static_cast<std::uint8_t>(in.bits(serial_bits)),
                          .answers = read_answers(in, call)};
    for (std::uint64_t left = in.number_up_to(census_acknowledgements_max); left > 0; --left) {
        const auto sender = static_cast<NodeId>(in.bits(node_bits));
        rider.acknowledgements[sender] = static_cast<std::uint8_t>(in.bits(serial_bits));
    }
    return in.ok() && in.rest().empty() ? std::optional{std::move(rider)} : std::nullopt;
}

Notice census_notice(const CensusResult& result) {
    BitWriter out;
    write_call(out, result.call);
    out.flag(result.has_reports);
    write_answers(out, result.call, result.answers);
    return {result_key, static_cast<std::uint64_t>(result.posted()), std::move(out).take()};
}

std::optional<CensusResult> read_census_notice(const Notice& notice) {
    BitReader in{notice.body};
    const CensusCall call = read_call(in);
    CensusResult result{call, in.flag(), read_answers(in, call)};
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
