#include "core/wire/report.h"

namespace emberline {

namespace {

// Each order suits the field's usual size at ten commands a second.
constexpr unsigned frontier_age_order = 8;
constexpr unsigned holding_lead_order = 5;
constexpr unsigned count_order = 2;
constexpr unsigned small_bits = 2;
constexpr std::uint64_t count_max = 1U << 20U;

}  // namespace

void write_stamp(BitWriter& out, Stamp stamp, Stamp near, unsigned order) {
    out.signed_number(stamp - near, order);
}

Stamp read_stamp(BitReader& in, Stamp near, unsigned order) {
    const Stamp stamp = near + in.signed_number(order);
    return stamp >= 0 && stamp <= static_cast<Stamp>(stamp_gap_max) ? stamp : static_cast<Stamp>(in.fail());
}

void write_report(BitWriter& out, const Origin& origin, const Report& report) {
    write_stamp(out, report.frontier.through, origin.slot, frontier_age_order);
    out.flag(report.holding != report.frontier);
    if (report.holding != report.frontier) {
        out.number(report.holding.through - report.frontier.through, holding_lead_order);
        out.number(report.holding.parcels - report.frontier.parcels, count_order);
    }
    out.bits(report.plea, small_bits);
    out.flag(report.survey.has_value());
    if (report.survey) {
        out.number(*report.survey - report.first_open());
        out.number(report.ranks.size());
    } else {
        out.bits(report.ranks.size(), small_bits);
    }
    Batch next = report.first_listed();
    for (const auto& [batch, rank, outline] : report.ranks) {
        out.number(batch - next);
        out.number(rank - 1, count_order + 1);
        if (report.is_pleading_survey()) {
            out.bits(outline, outline_bits);
        }
        next = batch + 1;
    }
    out.number(report.backlog / backlog_step, count_order);
    out.bits(report.debt, debt_bits);
}

Report read_report(BitReader& in, const Origin& origin, std::uint64_t frontier_parcels) {
    Report report{.frontier = {read_stamp(in, origin.slot, frontier_age_order), frontier_parcels}};
    report.holding = report.frontier;
    if (in.flag()) {
        report.holding.through += static_cast<Stamp>(in.number_up_to(stamp_gap_max, holding_lead_order));
        report.holding.parcels += in.number_up_to(count_max, count_order);
    }
    report.plea = static_cast<int>(in.bits(small_bits));
    if (in.flag()) {
        report.survey =
            report.first_open() + static_cast<Batch>(in.number_up_to(stamp_gap_max / batch_stamps));
    }
    Batch next = report.first_listed();
    for (auto left = report.survey ? in.number_up_to(survey_ranks_max) : in.bits(small_bits); left > 0;
         --left) {
        const Batch batch = next + static_cast<Batch>(in.number_up_to(stamp_gap_max / batch_stamps));
        const int rank = static_cast<int>(in.number_up_to(count_max, count_order + 1)) + 1;
        const auto outline = static_cast<unsigned>(report.is_pleading_survey() ? in.bits(outline_bits) : 0);
        report.ranks.push_back({batch, rank, outline});
        next = batch + 1;
    }
    report.backlog = static_cast<int>(in.number_up_to(count_max, count_order)) * backlog_step;
    report.debt = static_cast<int>(in.bits(debt_bits));
    return report;
}

}  // namespace emberline
