! Polder's Fortran interface. docs/fortran.md introduces it. An argument of type(*) takes any kind
! and rank, and the library checks them. A misuse ends the job with a message.
module polder
  use, intrinsic :: iso_c_binding, only: &
    c_bool, c_char, c_double, c_float, c_int, c_int32_t, c_int64_t
  implicit none
  private :: c_bool, c_char, c_double, c_float, c_int, c_int32_t, c_int64_t

  integer(c_int), parameter :: POLDER_PUT = 0, POLDER_ADD = 1, POLDER_MIN = 2, POLDER_MAX = 3
  integer(c_int), parameter :: POLDER_OPEN = 0, POLDER_OPEN_IN_POD = 1, POLDER_CLOSED = 2
  integer(c_int), parameter :: POLDER_OPEN_ON_DEMAND = 3
  integer(c_int), parameter :: POLDER_TO_READ = 0, POLDER_TO_WRITE = 1, POLDER_TO_OVERWRITE = 2
  integer(c_int), parameter :: POLDER_TO_UPDATE = 3

  type, bind(c) :: polder_array
    integer(c_int), private :: id, element, dimensions
  end type

  type, bind(c) :: polder_state
    integer(c_int), private :: id, element
  end type

  type, bind(c) :: polder_step
    integer(c_int64_t), private :: id
    integer(c_int64_t) :: number  ! counts the loop's supersteps, from 0
    integer(c_int), private :: has_begun
  end type

  type, bind(c) :: polder_stencil
    integer(c_int64_t), private :: address
    integer(c_int), private :: dimensions, reach
  end type

  type, bind(c) :: polder_field
    type(polder_array) :: array  ! for polder_read, polder_write and their kin. A constant has none
    integer(c_int), private :: kind
    integer(c_int64_t), private :: number, element_size
  end type

  ! Good until its procedure returns, or its superstep ends. Bounds include both ends.
  type, bind(c) :: polder_slice
    integer(c_int64_t) :: lower(3), upper(3), owned_lower(3), owned_upper(3), step
    integer(c_int64_t), private :: cells(17)
  end type

  type, bind(c) :: polder_network
    integer(c_int64_t), private :: number, element_size
    integer(c_int), private :: element
  end type

  ! Good until its visit returns.
  type, bind(c) :: polder_node
    type(polder_slice) :: slice
    integer(c_int64_t) :: number, cell(3)
    logical(c_bool) :: is_owned
    integer(c_int), private :: element
    integer(c_int64_t), private :: address
  end type

  abstract interface
    subroutine polder_kernel(slice)
      import
      type(polder_slice), intent(in) :: slice
    end subroutine

    subroutine polder_node_visit(node)
      import
      type(polder_node), intent(in) :: node
    end subroutine
  end interface

  interface
    subroutine polder_start() bind(c, name='polder_f_start')
    end subroutine

    subroutine polder_finish() bind(c, name='polder_f_finish')
    end subroutine

    subroutine polder_fail(message) bind(c, name='polder_f_fail')
      import
      character(*, c_char), intent(in) :: message
    end subroutine

    function polder_rank() bind(c, name='polder_f_rank')
      import
      integer(c_int) :: polder_rank
    end function

    function polder_ranks() bind(c, name='polder_f_ranks')
      import
      integer(c_int) :: polder_ranks
    end function

    function polder_pod_level() bind(c, name='polder_f_pod_level')
      import
      integer(c_int) :: polder_pod_level
    end function

    function polder_pods() bind(c, name='polder_f_pods')
      import
      integer(c_int) :: polder_pods
    end function

    function polder_f_declare_array(name, mold, upper, lower, halo, access, per_pod, cuts) bind(c)
      import
      character(*, c_char), intent(in) :: name
      type(*), intent(in) :: mold(..), upper(..)
      type(*), intent(in), optional :: lower(..)
      integer(c_int), intent(in), optional :: halo, access
      type(*), intent(in), optional :: per_pod(..), cuts(..)
      type(polder_array) :: polder_f_declare_array
    end function

    function polder_declare_state(name, initial) bind(c, name='polder_f_declare_state')
      import
      character(*, c_char), intent(in) :: name
      type(*), intent(in) :: initial(..)
      type(polder_state) :: polder_declare_state
    end function

    subroutine polder_declare_input(path) bind(c, name='polder_f_declare_input')
      import
      character(*, c_char), intent(in) :: path
    end subroutine

    subroutine polder_f_tile(array, lower, upper) bind(c)
      import
      type(polder_array), intent(in) :: array
      type(*), intent(inout) :: lower(..), upper(..)
    end subroutine

    function polder_f_owner(array, at) bind(c)
      import
      type(polder_array), intent(in) :: array
      type(*), intent(in) :: at(..)
      integer(c_int) :: polder_f_owner
    end function

    ! For `do while (polder_next(step))`. With no count it runs until polder_end_loop, and with no
    ! level it is the job's.
    function polder_loop(count, level) bind(c, name='polder_f_loop')
      import
      type(*), intent(in), optional :: count(..)
      integer(c_int), intent(in), optional :: level
      type(polder_step) :: polder_loop
    end function

    function polder_next(step) bind(c, name='polder_f_next')
      import
      type(polder_step), intent(inout) :: step
      logical(c_bool) :: polder_next
    end function

    subroutine polder_end_loop(step) bind(c, name='polder_f_end_loop')
      import
      type(polder_step), intent(in) :: step
    end subroutine

    subroutine polder_arrive(step) bind(c, name='polder_f_arrive')
      import
      type(polder_step), intent(in) :: step
    end subroutine

    subroutine polder_wait(step) bind(c, name='polder_f_wait')
      import
      type(polder_step), intent(in) :: step
    end subroutine

    ! Stands for a step outside all loops.
    function polder_job() bind(c, name='polder_f_job')
      import
      type(polder_step) :: polder_job
    end function

    subroutine polder_f_read(step, array, at, values) bind(c)
      import
      type(polder_step), intent(in) :: step
      type(polder_array), intent(in) :: array
      type(*), intent(in) :: at(..)
      type(*), intent(inout) :: values(..)
    end subroutine

    subroutine polder_f_write(step, array, operation, at, values) bind(c)
      import
      type(polder_step), intent(in) :: step
      type(polder_array), intent(in) :: array
      integer(c_int), value :: operation
      type(*), intent(in) :: at(..), values(..)
    end subroutine

    subroutine polder_f_gather(step, array, points, values) bind(c)
      import
      type(polder_step), intent(in) :: step
      type(polder_array), intent(in) :: array
      type(*), intent(in) :: points(..)
      type(*), intent(inout) :: values(..)
    end subroutine

    subroutine polder_f_scatter(step, array, operation, points, values) bind(c)
      import
      type(polder_step), intent(in) :: step
      type(polder_array), intent(in) :: array
      integer(c_int), value :: operation
      type(*), intent(in) :: points(..), values(..)
    end subroutine

    subroutine polder_f_get(step, state, value) bind(c)
      import
      type(polder_step), intent(in) :: step
      type(polder_state), intent(in) :: state
      type(*), intent(inout) :: value(..)
    end subroutine

    subroutine polder_f_set(step, state, value) bind(c)
      import
      type(polder_step), intent(in) :: step
      type(polder_state), intent(in) :: state
      type(*), intent(in) :: value(..)
    end subroutine

    subroutine polder_f_reduce(step, state, operation, values) bind(c)
      import
      type(polder_step), intent(in) :: step
      type(polder_state), intent(in) :: state
      integer(c_int), value :: operation
      type(*), intent(in) :: values(..)
    end subroutine

    subroutine polder_f_broadcast(step, state, value, root) bind(c)
      import
      type(polder_step), intent(in) :: step
      type(polder_state), intent(in) :: state
      type(*), intent(in) :: value(..)
      integer(c_int), value :: root
    end subroutine

    subroutine polder_f_observe(step, values) bind(c)
      import
      type(polder_step), intent(in) :: step
      type(*), intent(inout) :: values(..)
    end subroutine

    function polder_asked_to_finish(step) bind(c, name='polder_f_asked_to_finish')
      import
      type(polder_step), intent(in) :: step
      integer(c_int) :: polder_asked_to_finish
    end function

    subroutine polder_print(step, line) bind(c, name='polder_f_print')
      import
      type(polder_step), intent(in) :: step
      character(*, c_char), intent(in) :: line
    end subroutine

    function polder_f_declare_stencil(name, extents, reach, cell_time_ns, exchange_every, access, &
                                      periodic) bind(c)
      import
      character(*, c_char), intent(in) :: name
      type(*), intent(in) :: extents(..)
      integer(c_int), value :: reach
      real(c_double), intent(in), optional :: cell_time_ns
      integer(c_int), intent(in), optional :: exchange_every, access
      type(*), intent(in), optional :: periodic(..)
      type(polder_stencil) :: polder_f_declare_stencil
    end function

    function polder_declare_field(stencil, name, mold) bind(c, name='polder_f_declare_field')
      import
      type(polder_stencil), intent(in) :: stencil
      character(*, c_char), intent(in) :: name
      type(*), intent(in) :: mold(..)
      type(polder_field) :: polder_declare_field
    end function

    function polder_declare_record(stencil, name, mold) bind(c, name='polder_f_declare_record')
      import
      type(polder_stencil), intent(in) :: stencil
      character(*, c_char), intent(in) :: name
      type(*), intent(in) :: mold(..)
      type(polder_field) :: polder_declare_record
    end function

    function polder_f_declare_constant(stencil, name, outside, load) bind(c)
      use, intrinsic :: iso_c_binding, only: c_funptr
      import
      type(polder_stencil), intent(in) :: stencil
      character(*, c_char), intent(in) :: name
      type(*), intent(in) :: outside(..)
      type(c_funptr), value :: load
      type(polder_field) :: polder_f_declare_constant
    end function

    function polder_own(step, stencil) bind(c, name='polder_f_own')
      import
      type(polder_step), intent(in) :: step
      type(polder_stencil), intent(in) :: stencil
      type(polder_slice) :: polder_own
    end function

    subroutine polder_keep_stencil(step, stencil) bind(c, name='polder_f_keep_stencil')
      import
      type(polder_step), intent(in) :: step
      type(polder_stencil), intent(in) :: stencil
    end subroutine

    subroutine polder_revert_stencil(step, stencil) bind(c, name='polder_f_revert_stencil')
      import
      type(polder_step), intent(in) :: step
      type(polder_stencil), intent(in) :: stencil
    end subroutine

    function polder_f_declare_network(stencil, name, mold, cells, links) bind(c)
      import
      type(polder_stencil), intent(in) :: stencil
      character(*, c_char), intent(in) :: name
      type(*), intent(in) :: mold(..), cells(..)
      type(*), intent(in), optional :: links(..)
      type(polder_network) :: polder_f_declare_network
    end function

    subroutine polder_for_each_node(slice, network, visit)
      import
      type(polder_slice), intent(in) :: slice
      type(polder_network), intent(in) :: network
      procedure(polder_node_visit) :: visit
    end subroutine

    subroutine polder_node_value(node, value) bind(c, name='polder_f_node_value')
      import
      type(polder_node), intent(in) :: node
      type(*), intent(inout) :: value(..)
    end subroutine

    subroutine polder_node_heard(node, link, value) bind(c, name='polder_f_node_heard')
      import
      type(polder_node), intent(in) :: node
      integer(c_int), value :: link
      type(*), intent(inout) :: value(..)
    end subroutine

    subroutine polder_set_node(node, value) bind(c, name='polder_f_set_node')
      import
      type(polder_node), intent(in) :: node
      type(*), intent(in) :: value(..)
    end subroutine
  end interface

  interface polder_advance
    subroutine polder_advance_int32(stencil, steps, kernel)
      import
      type(polder_stencil), intent(in) :: stencil
      integer(c_int32_t), intent(in) :: steps
      procedure(polder_kernel) :: kernel
    end subroutine

    subroutine polder_advance_int64(stencil, steps, kernel)
      import
      type(polder_stencil), intent(in) :: stencil
      integer(c_int64_t), intent(in) :: steps
      procedure(polder_kernel) :: kernel
    end subroutine
  end interface

  ! Points at this worker's tile, with its global bounds. To read, the bounds take in the halo.
  ! Or at a field in a slice. For a kernel to read, the bounds take in the reach.
  interface polder_view
    subroutine polder_view_int32(step, array, mode, cells) bind(c, name='polder_f_view_int32')
      import
      type(polder_step), intent(in) :: step
      type(polder_array), intent(in) :: array
      integer(c_int), value :: mode
      integer(c_int32_t), pointer, intent(out) :: cells(..)
    end subroutine

    subroutine polder_view_int64(step, array, mode, cells) bind(c, name='polder_f_view_int64')
      import
      type(polder_step), intent(in) :: step
      type(polder_array), intent(in) :: array
      integer(c_int), value :: mode
      integer(c_int64_t), pointer, intent(out) :: cells(..)
    end subroutine

    subroutine polder_view_real32(step, array, mode, cells) bind(c, name='polder_f_view_real32')
      import
      type(polder_step), intent(in) :: step
      type(polder_array), intent(in) :: array
      integer(c_int), value :: mode
      real(c_float), pointer, intent(out) :: cells(..)
    end subroutine

    subroutine polder_view_real64(step, array, mode, cells) bind(c, name='polder_f_view_real64')
      import
      type(polder_step), intent(in) :: step
      type(polder_array), intent(in) :: array
      integer(c_int), value :: mode
      real(c_double), pointer, intent(out) :: cells(..)
    end subroutine

    subroutine polder_view_slice_int32(slice, field, mode, cells) &
      bind(c, name='polder_f_view_slice_int32')
      import
      type(polder_slice), intent(in) :: slice
      type(polder_field), intent(in) :: field
      integer(c_int), value :: mode
      integer(c_int32_t), pointer, intent(out) :: cells(..)
    end subroutine

    subroutine polder_view_slice_int64(slice, field, mode, cells) &
      bind(c, name='polder_f_view_slice_int64')
      import
      type(polder_slice), intent(in) :: slice
      type(polder_field), intent(in) :: field
      integer(c_int), value :: mode
      integer(c_int64_t), pointer, intent(out) :: cells(..)
    end subroutine

    subroutine polder_view_slice_real32(slice, field, mode, cells) &
      bind(c, name='polder_f_view_slice_real32')
      import
      type(polder_slice), intent(in) :: slice
      type(polder_field), intent(in) :: field
      integer(c_int), value :: mode
      real(c_float), pointer, intent(out) :: cells(..)
    end subroutine

    subroutine polder_view_slice_real64(slice, field, mode, cells) &
      bind(c, name='polder_f_view_slice_real64')
      import
      type(polder_slice), intent(in) :: slice
      type(polder_field), intent(in) :: field
      integer(c_int), value :: mode
      real(c_double), pointer, intent(out) :: cells(..)
    end subroutine
  end interface

  ! For a variable of any type that is neither allocatable nor on the heap. It is kept where it lies.
  interface
    subroutine polder_keep_fixed(variable)
      class(*), target, intent(in) :: variable(..)
    end subroutine
  end interface

  ! An allocatable array of these types and ranks is followed wherever it goes, and any other of
  ! their variables is kept where it lies. An allocatable of another type would lose its name here,
  ! so the program adds an interface for it: see docs/fortran.md.
  interface polder_keep
    impure elemental subroutine polder_keep_int32(variable)
      integer(4), target, intent(in) :: variable
    end subroutine
    impure elemental subroutine polder_keep_int64(variable)
      integer(8), target, intent(in) :: variable
    end subroutine
    impure elemental subroutine polder_keep_real32(variable)
      real(4), target, intent(in) :: variable
    end subroutine
    impure elemental subroutine polder_keep_real64(variable)
      real(8), target, intent(in) :: variable
    end subroutine
    impure elemental subroutine polder_keep_complex32(variable)
      complex(4), target, intent(in) :: variable
    end subroutine
    impure elemental subroutine polder_keep_complex64(variable)
      complex(8), target, intent(in) :: variable
    end subroutine
    impure elemental subroutine polder_keep_logical32(variable)
      logical(4), target, intent(in) :: variable
    end subroutine
    subroutine polder_keep_int32_1(variable)
      integer(4), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_keep_int32_2(variable)
      integer(4), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_keep_int32_3(variable)
      integer(4), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_keep_int32_4(variable)
      integer(4), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_keep_int32_5(variable)
      integer(4), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_keep_int32_6(variable)
      integer(4), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_int32_7(variable)
      integer(4), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_int64_1(variable)
      integer(8), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_keep_int64_2(variable)
      integer(8), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_keep_int64_3(variable)
      integer(8), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_keep_int64_4(variable)
      integer(8), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_keep_int64_5(variable)
      integer(8), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_keep_int64_6(variable)
      integer(8), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_int64_7(variable)
      integer(8), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_real32_1(variable)
      real(4), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_keep_real32_2(variable)
      real(4), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_keep_real32_3(variable)
      real(4), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_keep_real32_4(variable)
      real(4), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_keep_real32_5(variable)
      real(4), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_keep_real32_6(variable)
      real(4), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_real32_7(variable)
      real(4), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_real64_1(variable)
      real(8), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_keep_real64_2(variable)
      real(8), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_keep_real64_3(variable)
      real(8), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_keep_real64_4(variable)
      real(8), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_keep_real64_5(variable)
      real(8), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_keep_real64_6(variable)
      real(8), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_real64_7(variable)
      real(8), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_complex32_1(variable)
      complex(4), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_keep_complex32_2(variable)
      complex(4), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_keep_complex32_3(variable)
      complex(4), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_keep_complex32_4(variable)
      complex(4), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_keep_complex32_5(variable)
      complex(4), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_keep_complex32_6(variable)
      complex(4), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_complex32_7(variable)
      complex(4), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_complex64_1(variable)
      complex(8), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_keep_complex64_2(variable)
      complex(8), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_keep_complex64_3(variable)
      complex(8), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_keep_complex64_4(variable)
      complex(8), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_keep_complex64_5(variable)
      complex(8), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_keep_complex64_6(variable)
      complex(8), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_complex64_7(variable)
      complex(8), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_logical32_1(variable)
      logical(4), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_keep_logical32_2(variable)
      logical(4), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_keep_logical32_3(variable)
      logical(4), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_keep_logical32_4(variable)
      logical(4), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_keep_logical32_5(variable)
      logical(4), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_keep_logical32_6(variable)
      logical(4), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_keep_logical32_7(variable)
      logical(4), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
  end interface

  ! An abstract interface cannot serve both: gfortran 12 then passes wrong arguments.
  interface polder_release
    impure elemental subroutine polder_release_element(variable)
      class(*), target, intent(in) :: variable
    end subroutine
    subroutine polder_release_int32_1(variable)
      integer(4), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_release_int32_2(variable)
      integer(4), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_release_int32_3(variable)
      integer(4), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_release_int32_4(variable)
      integer(4), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_release_int32_5(variable)
      integer(4), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_release_int32_6(variable)
      integer(4), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_release_int32_7(variable)
      integer(4), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
    subroutine polder_release_int64_1(variable)
      integer(8), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_release_int64_2(variable)
      integer(8), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_release_int64_3(variable)
      integer(8), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_release_int64_4(variable)
      integer(8), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_release_int64_5(variable)
      integer(8), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_release_int64_6(variable)
      integer(8), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_release_int64_7(variable)
      integer(8), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
    subroutine polder_release_real32_1(variable)
      real(4), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_release_real32_2(variable)
      real(4), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_release_real32_3(variable)
      real(4), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_release_real32_4(variable)
      real(4), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_release_real32_5(variable)
      real(4), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_release_real32_6(variable)
      real(4), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_release_real32_7(variable)
      real(4), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
    subroutine polder_release_real64_1(variable)
      real(8), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_release_real64_2(variable)
      real(8), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_release_real64_3(variable)
      real(8), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_release_real64_4(variable)
      real(8), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_release_real64_5(variable)
      real(8), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_release_real64_6(variable)
      real(8), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_release_real64_7(variable)
      real(8), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
    subroutine polder_release_complex32_1(variable)
      complex(4), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_release_complex32_2(variable)
      complex(4), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_release_complex32_3(variable)
      complex(4), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_release_complex32_4(variable)
      complex(4), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_release_complex32_5(variable)
      complex(4), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_release_complex32_6(variable)
      complex(4), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_release_complex32_7(variable)
      complex(4), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
    subroutine polder_release_complex64_1(variable)
      complex(8), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_release_complex64_2(variable)
      complex(8), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_release_complex64_3(variable)
      complex(8), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_release_complex64_4(variable)
      complex(8), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_release_complex64_5(variable)
      complex(8), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_release_complex64_6(variable)
      complex(8), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_release_complex64_7(variable)
      complex(8), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
    subroutine polder_release_logical32_1(variable)
      logical(4), allocatable, target :: variable(:)
    end subroutine
    subroutine polder_release_logical32_2(variable)
      logical(4), allocatable, target :: variable(:, :)
    end subroutine
    subroutine polder_release_logical32_3(variable)
      logical(4), allocatable, target :: variable(:, :, :)
    end subroutine
    subroutine polder_release_logical32_4(variable)
      logical(4), allocatable, target :: variable(:, :, :, :)
    end subroutine
    subroutine polder_release_logical32_5(variable)
      logical(4), allocatable, target :: variable(:, :, :, :, :)
    end subroutine
    subroutine polder_release_logical32_6(variable)
      logical(4), allocatable, target :: variable(:, :, :, :, :, :)
    end subroutine
    subroutine polder_release_logical32_7(variable)
      logical(4), allocatable, target :: variable(:, :, :, :, :, :, :)
    end subroutine
  end interface

  ! These have a procedure for each rank of `values`, so that the compiler refuses an array that is
  ! declared v(*). As the program runs, nothing tells such an array from an empty or a short one.

  ! One cell, or the box that starts at `at` and has the shape of `values`.
  interface polder_read
    procedure polder_read_0, polder_read_1, polder_read_2, polder_read_3
  end interface

  interface polder_write
    procedure polder_write_0, polder_write_1, polder_write_2, polder_write_3
  end interface

  ! points(:, i) is the place of values(i).
  interface polder_gather
    procedure polder_gather_0, polder_gather_1, polder_gather_2, polder_gather_3
  end interface

  interface polder_scatter
    procedure polder_scatter_0, polder_scatter_1, polder_scatter_2, polder_scatter_3
  end interface

  interface polder_reduce
    procedure polder_reduce_0, polder_reduce_1, polder_reduce_2, polder_reduce_3
    procedure polder_reduce_4, polder_reduce_5, polder_reduce_6, polder_reduce_7
  end interface

  ! The program has just set `values` from a clock or the like. A replay gets the first ones back.
  interface polder_observe
    subroutine polder_observe_0(step, values)
      import
      type(polder_step), intent(in) :: step
      class(*), intent(inout) :: values
    end subroutine
    procedure polder_observe_1, polder_observe_2, polder_observe_3
    procedure polder_observe_4, polder_observe_5, polder_observe_6, polder_observe_7
  end interface

  ! Given a component such as particles%mass, gfortran 12 moves the caller's own array if the
  ! procedure is bind(c). So each that takes an array has a plain one in front of it.
contains
  ! Its cells have the type of `mold`, and start as zero. The lower bounds are 1 unless given.
  ! With `cuts`, only the last dimension is cut, and a new tile starts at each of them.
  function polder_declare_array(name, mold, upper, lower, halo, access, per_pod, cuts)
    character(*, c_char), intent(in) :: name
    type(*), intent(in) :: mold(..), upper(..)
    type(*), intent(in), optional :: lower(..)
    integer(c_int), intent(in), optional :: halo, access
    type(*), intent(in), optional :: per_pod(..), cuts(..)
    type(polder_array) :: polder_declare_array
    polder_declare_array = polder_f_declare_array(name, mold, upper, lower, halo, access, &
                                                  per_pod, cuts)
  end function

  function polder_declare_stencil(name, extents, reach, cell_time_ns, exchange_every, access, &
                                  periodic)
    character(*, c_char), intent(in) :: name
    type(*), intent(in) :: extents(:)
    integer(c_int), intent(in) :: reach
    real(c_double), intent(in), optional :: cell_time_ns
    integer(c_int), intent(in), optional :: exchange_every, access
    type(*), intent(in), optional :: periodic(..)
    type(polder_stencil) :: polder_declare_stencil
    polder_declare_stencil = polder_f_declare_stencil(name, extents, reach, cell_time_ns, &
                                                      exchange_every, access, periodic)
  end function

  ! Its cells have the type of `outside`, which is the value beyond the grid.
  function polder_declare_constant(stencil, name, outside, load)
    use, intrinsic :: iso_c_binding, only: c_funloc
    type(polder_stencil), intent(in) :: stencil
    character(*, c_char), intent(in) :: name
    type(*), intent(in) :: outside(..)
    procedure(polder_kernel) :: load
    type(polder_field) :: polder_declare_constant
    polder_declare_constant = polder_f_declare_constant(stencil, name, outside, c_funloc(load))
  end function

  ! Each of links(:, i) has the node that sets, the one that hears, and the delay.
  function polder_declare_network(stencil, name, mold, cells, links)
    type(polder_stencil), intent(in) :: stencil
    character(*, c_char), intent(in) :: name
    type(*), intent(in) :: mold(..), cells(:, :)
    type(*), intent(in), optional :: links(..)
    type(polder_network) :: polder_declare_network
    polder_declare_network = polder_f_declare_network(stencil, name, mold, cells, links)
  end function

  ! The bounds of this worker's own cells.
  subroutine polder_tile(array, lower, upper)
    type(polder_array), intent(in) :: array
    type(*), intent(inout) :: lower(..), upper(..)
    call polder_f_tile(array, lower, upper)
  end subroutine

  function polder_owner(array, at)
    type(polder_array), intent(in) :: array
    type(*), intent(in) :: at(..)
    integer(c_int) :: polder_owner
    polder_owner = polder_f_owner(array, at)
  end function

  subroutine polder_get(step, state, value)
    type(polder_step), intent(in) :: step
    type(polder_state), intent(in) :: state
    type(*), intent(inout) :: value(..)
    call polder_f_get(step, state, value)
  end subroutine

  subroutine polder_set(step, state, value)
    type(polder_step), intent(in) :: step
    type(polder_state), intent(in) :: state
    type(*), intent(in) :: value(..)
    call polder_f_set(step, state, value)
  end subroutine

  subroutine polder_broadcast(step, state, value, root)
    type(polder_step), intent(in) :: step
    type(polder_state), intent(in) :: state
    type(*), intent(in) :: value(..)
    integer(c_int), value :: root
    call polder_f_broadcast(step, state, value, root)
  end subroutine

  subroutine polder_read_0(step, array, at, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    type(*), intent(in) :: at(..)
    class(*), intent(inout) :: values
    select type (values)
    type is (integer(c_int32_t)); call polder_f_read(step, array, at, values)
    type is (integer(c_int64_t)); call polder_f_read(step, array, at, values)
    type is (real(c_float)); call polder_f_read(step, array, at, values)
    type is (real(c_double)); call polder_f_read(step, array, at, values)
    class default; call polder_f_read(step, array, at, values)
    end select
  end subroutine

  subroutine polder_read_1(step, array, at, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    type(*), intent(in) :: at(..)
    type(*), intent(inout) :: values(:)
    call polder_f_read(step, array, at, values)
  end subroutine

  subroutine polder_read_2(step, array, at, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    type(*), intent(in) :: at(..)
    type(*), intent(inout) :: values(:, :)
    call polder_f_read(step, array, at, values)
  end subroutine

  subroutine polder_read_3(step, array, at, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    type(*), intent(in) :: at(..)
    type(*), intent(inout) :: values(:, :, :)
    call polder_f_read(step, array, at, values)
  end subroutine

  subroutine polder_write_0(step, array, operation, at, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    integer(c_int), value :: operation
    type(*), intent(in) :: at(..)
    class(*), intent(in) :: values
    select type (values)
    type is (integer(c_int32_t)); call polder_f_write(step, array, operation, at, values)
    type is (integer(c_int64_t)); call polder_f_write(step, array, operation, at, values)
    type is (real(c_float)); call polder_f_write(step, array, operation, at, values)
    type is (real(c_double)); call polder_f_write(step, array, operation, at, values)
    class default; call polder_f_write(step, array, operation, at, values)
    end select
  end subroutine

  subroutine polder_write_1(step, array, operation, at, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    integer(c_int), value :: operation
    type(*), intent(in) :: at(..)
    type(*), intent(in) :: values(:)
    call polder_f_write(step, array, operation, at, values)
  end subroutine

  subroutine polder_write_2(step, array, operation, at, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    integer(c_int), value :: operation
    type(*), intent(in) :: at(..)
    type(*), intent(in) :: values(:, :)
    call polder_f_write(step, array, operation, at, values)
  end subroutine

  subroutine polder_write_3(step, array, operation, at, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    integer(c_int), value :: operation
    type(*), intent(in) :: at(..)
    type(*), intent(in) :: values(:, :, :)
    call polder_f_write(step, array, operation, at, values)
  end subroutine

  subroutine polder_gather_0(step, array, points, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    type(*), intent(in) :: points(..)
    class(*), intent(inout) :: values
    select type (values)
    type is (integer(c_int32_t)); call polder_f_gather(step, array, points, values)
    type is (integer(c_int64_t)); call polder_f_gather(step, array, points, values)
    type is (real(c_float)); call polder_f_gather(step, array, points, values)
    type is (real(c_double)); call polder_f_gather(step, array, points, values)
    class default; call polder_f_gather(step, array, points, values)
    end select
  end subroutine

  subroutine polder_gather_1(step, array, points, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    type(*), intent(in) :: points(..)
    type(*), intent(inout) :: values(:)
    call polder_f_gather(step, array, points, values)
  end subroutine

  subroutine polder_gather_2(step, array, points, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    type(*), intent(in) :: points(..)
    type(*), intent(inout) :: values(:, :)
    call polder_f_gather(step, array, points, values)
  end subroutine

  subroutine polder_gather_3(step, array, points, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    type(*), intent(in) :: points(..)
    type(*), intent(inout) :: values(:, :, :)
    call polder_f_gather(step, array, points, values)
  end subroutine

  subroutine polder_scatter_0(step, array, operation, points, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    integer(c_int), value :: operation
    type(*), intent(in) :: points(..)
    class(*), intent(in) :: values
    select type (values)
    type is (integer(c_int32_t)); call polder_f_scatter(step, array, operation, points, values)
    type is (integer(c_int64_t)); call polder_f_scatter(step, array, operation, points, values)
    type is (real(c_float)); call polder_f_scatter(step, array, operation, points, values)
    type is (real(c_double)); call polder_f_scatter(step, array, operation, points, values)
    class default; call polder_f_scatter(step, array, operation, points, values)
    end select
  end subroutine

  subroutine polder_scatter_1(step, array, operation, points, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    integer(c_int), value :: operation
    type(*), intent(in) :: points(..)
    type(*), intent(in) :: values(:)
    call polder_f_scatter(step, array, operation, points, values)
  end subroutine

  subroutine polder_scatter_2(step, array, operation, points, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    integer(c_int), value :: operation
    type(*), intent(in) :: points(..)
    type(*), intent(in) :: values(:, :)
    call polder_f_scatter(step, array, operation, points, values)
  end subroutine

  subroutine polder_scatter_3(step, array, operation, points, values)
    type(polder_step), intent(in) :: step
    type(polder_array), intent(in) :: array
    integer(c_int), value :: operation
    type(*), intent(in) :: points(..)
    type(*), intent(in) :: values(:, :, :)
    call polder_f_scatter(step, array, operation, points, values)
  end subroutine

  subroutine polder_reduce_0(step, state, operation, values)
    type(polder_step), intent(in) :: step
    type(polder_state), intent(in) :: state
    integer(c_int), value :: operation
    class(*), intent(in) :: values
    select type (values)
    type is (integer(c_int32_t)); call polder_f_reduce(step, state, operation, values)
    type is (integer(c_int64_t)); call polder_f_reduce(step, state, operation, values)
    type is (real(c_float)); call polder_f_reduce(step, state, operation, values)
    type is (real(c_double)); call polder_f_reduce(step, state, operation, values)
    class default; call polder_f_reduce(step, state, operation, values)
    end select
  end subroutine

  subroutine polder_reduce_1(step, state, operation, values)
    type(polder_step), intent(in) :: step
    type(polder_state), intent(in) :: state
    integer(c_int), value :: operation
    type(*), intent(in) :: values(:)
    call polder_f_reduce(step, state, operation, values)
  end subroutine

  subroutine polder_reduce_2(step, state, operation, values)
    type(polder_step), intent(in) :: step
    type(polder_state), intent(in) :: state
    integer(c_int), value :: operation
    type(*), intent(in) :: values(:, :)
    call polder_f_reduce(step, state, operation, values)
  end subroutine

  subroutine polder_reduce_3(step, state, operation, values)
    type(polder_step), intent(in) :: step
    type(polder_state), intent(in) :: state
    integer(c_int), value :: operation
    type(*), intent(in) :: values(:, :, :)
    call polder_f_reduce(step, state, operation, values)
  end subroutine

  subroutine polder_reduce_4(step, state, operation, values)
    type(polder_step), intent(in) :: step
    type(polder_state), intent(in) :: state
    integer(c_int), value :: operation
    type(*), intent(in) :: values(:, :, :, :)
    call polder_f_reduce(step, state, operation, values)
  end subroutine

  subroutine polder_reduce_5(step, state, operation, values)
    type(polder_step), intent(in) :: step
    type(polder_state), intent(in) :: state
    integer(c_int), value :: operation
    type(*), intent(in) :: values(:, :, :, :, :)
    call polder_f_reduce(step, state, operation, values)
  end subroutine

  subroutine polder_reduce_6(step, state, operation, values)
    type(polder_step), intent(in) :: step
    type(polder_state), intent(in) :: state
    integer(c_int), value :: operation
    type(*), intent(in) :: values(:, :, :, :, :, :)
    call polder_f_reduce(step, state, operation, values)
  end subroutine

  subroutine polder_reduce_7(step, state, operation, values)
    type(polder_step), intent(in) :: step
    type(polder_state), intent(in) :: state
    integer(c_int), value :: operation
    type(*), intent(in) :: values(:, :, :, :, :, :, :)
    call polder_f_reduce(step, state, operation, values)
  end subroutine

  subroutine polder_observe_1(step, values)
    type(polder_step), intent(in) :: step
    type(*), intent(inout) :: values(:)
    call polder_f_observe(step, values)
  end subroutine

  subroutine polder_observe_2(step, values)
    type(polder_step), intent(in) :: step
    type(*), intent(inout) :: values(:, :)
    call polder_f_observe(step, values)
  end subroutine

  subroutine polder_observe_3(step, values)
    type(polder_step), intent(in) :: step
    type(*), intent(inout) :: values(:, :, :)
    call polder_f_observe(step, values)
  end subroutine

  subroutine polder_observe_4(step, values)
    type(polder_step), intent(in) :: step
    type(*), intent(inout) :: values(:, :, :, :)
    call polder_f_observe(step, values)
  end subroutine

  subroutine polder_observe_5(step, values)
    type(polder_step), intent(in) :: step
    type(*), intent(inout) :: values(:, :, :, :, :)
    call polder_f_observe(step, values)
  end subroutine

  subroutine polder_observe_6(step, values)
    type(polder_step), intent(in) :: step
    type(*), intent(inout) :: values(:, :, :, :, :, :)
    call polder_f_observe(step, values)
  end subroutine

  subroutine polder_observe_7(step, values)
    type(polder_step), intent(in) :: step
    type(*), intent(inout) :: values(:, :, :, :, :, :, :)
    call polder_f_observe(step, values)
  end subroutine
end module
