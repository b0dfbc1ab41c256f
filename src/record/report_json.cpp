#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/base/names.h"
#include "record/report.h"

namespace emberline {
namespace {

using Json = nlohmann::ordered_json;

// JSON has no infinity: the library writes `never` as null, and so do we a figure that is undefined.
Json number_or_null(std::optional<double> value) {
    return value.value_or(never);
}

Json json_of(const Spread& spread) {
    return {{"count", spread.count},
            {"p50", spread.p50},
            {"p90", spread.p90},
            {"p99", spread.p99},
            {"max", spread.max}};
}

Json json_of(const PromiseVerdict& verdict) {
    return {{"name", verdict.name},
            {"verdict", name_of(verdict.judgement, judgement_names)},
            {"detail", verdict.detail}};
}

Json json_of(const Heal& heal) {
    return {{"at_s", heal.at},
            {"rejoined", heal.rejoined},
            {"backlog", heal.backlog},
            {"catch_up_s", heal.catch_up},
            {"last_node", heal.last_node}};
}

Json json_of(const Resume& resume) {
    return {{"last_boot_s", resume.last_boot}, {"resume_s", resume.took}};
}

Json json_of(const LastNode& last) {
    return {{"node", last.node}, {"commands", last.commands}, {"slowest_commands", last.slowest_commands}};
}

Json json_of(const ConsoleFigures& console) {
    return {{"console", console.console},
            {"submitted", console.submitted},
            {"everywhere_in_load", console.everywhere_in_load},
            {"everywhere_s", json_of(console.everywhere)}};
}

Json json_list(const auto& items) {
    Json list = Json::array();
    for (const auto& item : items) {
        list.push_back(json_of(item));
    }
    return list;
}

Json airtime_json(const RunReport& report) {
    Json purposes;
    for (std::size_t purpose = 0; purpose < report.air.size(); ++purpose) {
        const AirTally& air = report.air[purpose];
        purposes[std::string{purpose_names[purpose]}] = {
            {"frames", air.frames},
            {"bytes", air.bytes},
            {"cost", number_or_null(report.per_command_and_node(static_cast<double>(air.frames)))},
            {"air_cost", number_or_null(report.per_command_and_node(air.full_frames()))},
            {"arrived", air.arrived},
            {"collided", air.collided},
            {"lost", air.lost},
            {"unheard", air.unheard}};
    }
    return purposes;
}

}  // namespace

std::string report_json(const RunReport& report) {
    Json json{{"passed", report.passed()},
              {"result", report.result()},
              {"safe", report.safe},
              {"complete", report.complete},
              {"first_late", report.first_late},
              {"promises", json_list(report.promises)},
              {"nodes", report.nodes},
              {"mean_neighbours", report.mean_neighbours},
              {"never_connected", report.never_connected},
              {"duration_s", report.duration},
              {"commands",
               {{"submitted", report.counts.submitted},
                {"refused", report.counts.refused},
                {"accepted", report.counts.accepted},
                {"everywhere", report.counts.everywhere},
                {"late", report.counts.late},
                {"unconfirmed", report.counts.unconfirmed},
                {"superseded", report.counts.superseded}}},
              {"deliveries", report.deliveries},
              {"everywhere_s", json_of(report.everywhere)},
              {"calm_s", json_of(report.calm)},
              {"urgent_s", json_of(report.urgent)},
              {"others_s", json_of(report.others)},
              {"bystanders_s", json_of(report.bystanders)},
              {"confirm_s", json_of(report.confirmed)},
              {"gap_s", json_of(report.gap)},
              {"goodput", report.goodput},
              {"cost", number_or_null(report.cost)},
              {"air_cost", number_or_null(report.air_cost)},
              {"frames_per_node_s", report.frames_per_node_second},
              {"stall_s", report.stall},
              {"stall_from_s", report.stall_from},
              {"heals", json_list(report.heals)},
              {"resumes", json_list(report.resumes)},
              {"waiting_s",
               {{"stamped", json_of(report.stamped)},
                {"accepted", json_of(report.accepted)},
                {"first_delivery", json_of(report.first_delivery)}}},
              {"airtime", airtime_json(report)},
              {"consoles", json_list(report.consoles)},
              {"last_nodes", json_list(report.last_nodes)}};
    if (report.link_bytes) {
        json["ip_link_bytes"] = *report.link_bytes;
    }
    return json.dump(2) + "\n";
}

}  // namespace emberline
