#include "core/transport.h"

#include "core/mpl/mpl.h"

namespace emberline {

std::unique_ptr<Transport> make_transport(const TransportContext& context) {
    return make_mpl(context, mpl_settings);
}

}  // namespace emberline
