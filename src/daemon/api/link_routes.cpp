#include "daemon/api/link_routes.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "core/base/require.h"
#include "daemon/api/documents.h"
#include "daemon/api/query_options.h"

namespace emberline {
namespace {

constexpr std::size_t surveyed_units_max = 800;  // more could not answer within a census's ten minutes

Document links_document(const LinkSurvey& survey) {
    Document document;
    document["under_way"] = survey.is_under_way;
    document["age_s"] = seconds_or_null(survey.age);
    document["single_points"] = survey.map.single_points;
    document["apart"] = survey.map.apart;
    document["weak"] = survey.map.weak;
    document["sound"] = survey.map.sound;
    return document;
}

}  // namespace

void answer_links(NodeHost& host, const HttpRequest& request, const ExchangePointer& exchange) {
    const QueryOptions none{request, {}};
    if (host.config().role != Role::console) {
        exchange->reply(
            error_response(HttpStatus::conflict, "not_a_console", "only a console knows the other units"));
        return;
    }
    const bool asks = request.method == "POST";
    if (asks && host.node().roster().units().size() > surveyed_units_max) {
        throw InputError(
            fmt::format("the links of over {} units take too long to gather", surveyed_units_max));
    }
    host.soon([exchange, asks](Node& node, Instant now) {
        if (asks) {
            node.want_links(now);
        }
        exchange->reply({.body = to_line(links_document(node.links(now)))});
    });
}

}  // namespace emberline
