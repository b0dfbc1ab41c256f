#include "cluster/page/page_server.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "bundle/secrets.h"
#include "core/base/require.h"
#include "daemon/api/guard.h"
#include "daemon/api/query_options.h"
#include "embedded/cluster_css.h"
#include "embedded/cluster_html.h"
#include "embedded/cluster_js.h"
#include "embedded/map_js.h"
#include "scenario/geometry.h"

namespace emberline::cluster {

namespace {

// Every id of the largest cluster, with its comma.
constexpr std::size_t body_bytes_max = 6 * airlink::cluster_nodes_max;

constexpr std::array page_files{PageFile{"/", html_type, embedded::cluster_html},
                                PageFile{"/cluster.css", style_type, embedded::cluster_css},
                                PageFile{"/cluster.js", script_type, embedded::cluster_js},
                                PageFile{"/map.js", script_type, embedded::map_js}};

HttpResponse no_such_request() {
    return error_response(HttpStatus::not_found, "not_found",
                          "try GET /v1/state, or POST /v1/kill, /v1/boot, /v1/partition or /v1/send");
}

}  // namespace

PageServer::PageServer(const Scenario& scenario, Runner& runner, const HostPort& listen)
    : scenario_(scenario),
      runner_(runner),
      statuses_(runner),
      server_(runner.loop(), listen),
      host_name_(listen.host),
      token_(fresh_token()) {
    server_.serve({fresh_key<NodeKey>(), "an Emberline cluster"}, {host_name_}, body_bytes_max,
                  [this](const HttpRequest& request, const ExchangePointer& exchange) {
                      try {
                          handle(request, exchange);
                      } catch (const InputError& error) {
                          exchange->reply(error_response(HttpStatus::bad_request, "invalid", error.what()));
                      }
                  });
}

void PageServer::handle(const HttpRequest& request, const ExchangePointer& exchange) {
    if (auto answer = guard_request(request, {host_name_}, {token_}, page_files)) {
        exchange->reply(std::move(*answer));
    } else if (request.method == "POST" && request.path == "/v1/send") {
        send(request, exchange);
    } else if (request.method == "GET" && request.path == "/v1/state") {
        statuses_.keep_fresh();
        exchange->reply({.body = state()});
    } else {
        exchange->reply(request.method == "POST" ? strike(request) : no_such_request());
    }
}

HttpResponse PageServer::strike(const HttpRequest& request) {
    // The ids are in the body, since a partition's may be too many for a URL.
    const std::vector<Station> stations = stations_of(request.body);
    if (request.path == "/v1/kill") {
        std::ranges::for_each(stations, [this](Station station) { runner_.kill(station); });
    } else if (request.path == "/v1/boot") {
        std::ranges::for_each(stations, [this](Station station) { runner_.revive(station); });
    } else if (request.path == "/v1/partition") {
        runner_.cut_off(stations);
    } else {
        return no_such_request();
    }
    return {.body = "{}\n"};
}

// The page never learns a node's token, so its commands pass through here.
void PageServer::send(const HttpRequest& request, const ExchangePointer& exchange) {
    const std::vector<NodeId> console = QueryOptions{request, {"console"}}.nodes("console");
    if (console.size() != 1) {
        throw InputError("name one console, as in /v1/send?console=1");
    }
    const NodeAddress address = runner_.fleet().members()[station_of(console.front())].process.address();
    exchange->hold([] {});
    start_call(runner_.loop(), address, {.method = "POST", .target = "/v1/commands", .body = request.body},
               [exchange](const ApiReply& reply) {
                   exchange->reply(
                       reply.ok() ? HttpResponse{.body = reply.body}
                                  : error_response(HttpStatus::unavailable, "not_accepted", reply.problem()));
               });
}

Station PageServer::station_of(NodeId node) const {
    const std::optional<std::size_t> station = scenario_.find(node);
    if (!station) {
        throw InputError(fmt::format("there is no node {}", fmt::underlying(node)));
    }
    return static_cast<Station>(*station);
}

std::vector<Station> PageServer::stations_of(const std::string& ids) const {
    std::vector<Station> stations;
    if (ids.empty()) {
        return stations;
    }
    for (const NodeId node : QueryOptions{{.query = {{"nodes", ids}}}, {"nodes"}}.nodes("nodes")) {
        stations.push_back(station_of(node));
    }
    return stations;
}

std::string PageServer::state() const {
    const std::vector<bool>& cut_off = runner_.orders().cut_off;
    nlohmann::json nodes = nlohmann::json::array();
    for (const Member& member : runner_.fleet().members()) {
        const ScenarioNode& node = scenario_.nodes[member.station];
        const Point place = position_at(node, runner_.now());
        const NodeGlance& glance = statuses_.of(member.station);
        nlohmann::json& row = nodes.emplace_back();
        row["id"] = node.id;
        row["x_m"] = std::lround(place.x_m);
        row["y_m"] = std::lround(place.y_m);
        row["console"] = node.role == Role::console;
        row["up"] = member.process.is_up();
        row["index"] = member.client.cursor();
        row["partitioned"] = !cut_off.empty() && cut_off[member.station];
        row["voter"] = glance.voter;
        row["forwarder"] = glance.forwarder;
        row["summary"] = glance.summary;
        row["pause"] = glance.pause;
    }
    return nlohmann::json{{"t_s", to_seconds(runner_.now())},
                          {"speed", runner_.speed_in_words()},
                          {"range_m", scenario_.radio.links ? 0 : scenario_.radio.range_m},
                          {"frames", runner_.totals().frames},
                          {"heard_s", to_seconds(runner_.totals().heard)},
                          {"nodes", std::move(nodes)}}
               .dump() +
           '\n';
}

}  // namespace emberline::cluster
