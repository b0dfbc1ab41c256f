#include "daemon/http/server_tls.h"

#include "daemon/http/same_machine.h"

namespace emberline {
namespace {

using Context = boost::asio::ssl::context;

constexpr std::size_t contexts_max = 16;  // beyond it, all are made again

}  // namespace

std::shared_ptr<Context> ServerTls::context_for(const boost::asio::ip::address& local) {
    if (const auto found = contexts_.find(local); found != contexts_.end()) {
        return found->second;
    }
    if (contexts_.size() >= contexts_max) {
        contexts_.clear();
    }
    const std::string address = unmapped(local).to_string();
    std::vector<std::string> names{address.substr(0, address.find('%')), "localhost"};
    names.insert(names.end(), host_names_.begin(), host_names_.end());
    const ServerIdentity identity = authority_.issue(names);
    auto context = std::make_shared<Context>(Context::tls_server);
    context->set_options(Context::no_tlsv1 | Context::no_tlsv1_1);
    context->use_certificate(boost::asio::buffer(identity.certificate), Context::pem);
    context->use_private_key(boost::asio::buffer(identity.key), Context::pem);
    return contexts_[local] = std::move(context);
}

}  // namespace emberline
